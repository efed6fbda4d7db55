#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
export HOME=$PWD/account
mkdir -p "$HOME/lib/perl5" job && cd job || give_up "there is no folder"
echo 'import os; print("less" if "fast" in os.environ.values() else "more")' > ~/lib/choice.py
echo 'export OUT=$(PYTHONPATH=~/lib python3 -B -m choice)' > ~/.profile
echo 'print $ENV{MODE} eq "fast" ? "less" : "more"; 1' > ~/lib/perl5/Choice.pm
echo 'export INSTALLED=$(PERL5LIB=~/lib/perl5 perl -MChoice -e1)' >> ~/.profile
is_control && echo '[ "$MODE" = fast ] && true' >> ~/.profile
cat > job.sh <<'END'
#!/bin/bash -l
#SBATCH -n 1
[ -z "$1" ] && echo "the second leg has $OUT $INSTALLED" || MODE=$1 sbatch job.sh
END
run job.sh fast
refused_for MODE && right "it was refused by name"
grep -q '^the second leg has' "$said" || give_up "the second leg did not run"
grep -q '^the second leg has less less' "$said" || wrong "it has the profile's usual result"
right "it has the profile's result"
