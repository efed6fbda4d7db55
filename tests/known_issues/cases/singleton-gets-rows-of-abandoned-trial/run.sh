#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
name=gyre; control && name=trial
script model.sh "-J $name" <<<'echo NaN >>table; exit 1'
ended "$(submit model.sh)"
script model.sh '-J gyre' <<<'echo day1 >table'
towline run model.sh && [ "$(cat table)" = day1 ] || exit 2
script model.sh '-J gyre' '-d singleton' <<<'cat table'
next=$(submit model.sh); ended "$next"; show "$next"
same "the next job read" "$(towline logs "$next" | line)" day1
