#!/bin/sh
python -c "import towline, tomli_w" || exit 2
here=$(dirname "$(readlink -f "$0")")
PYTHONPATH=$here/../_lib${PYTHONPATH:+:$PYTHONPATH} PYTHONDONTWRITEBYTECODE=1 exec python "$here/case.py"
