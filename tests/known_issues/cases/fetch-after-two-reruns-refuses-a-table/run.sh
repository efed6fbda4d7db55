#!/bin/bash
# One seed of the random chains fetches a table several times, and then runs a leg in the middle again.
cd "$(dirname "$0")/../../../.." || exit 2
said=$(GRAPH_SEEDS=149:150 pytest -q -p no:cacheprovider tests/end_to_end/test_users_verbs.py 2>&1) && exit 0
echo "$said"
[[ $said == *"lines of another try"* ]] && exit 1
exit 2
