#!/bin/bash
# A dynamically linked Go tool prints its argument, an absolute path into the job's files. CONTROL=1: it is static.
. "$(dirname "$0")/../_lib/scripts_one_machine.sh"
cat >../tool.go <<'END'
package main
import ("fmt"; "os"; _ "os/user")
func main() { fmt.Println("result:", os.Args[1]) }
END
CGO_ENABLED=$(is_control && echo 0 || echo 1) GOCACHE=$top/cache go build -o tool ../tool.go || give_up "no Go compiler"
touch wind.nc
printf '#!/bin/bash\n#SBATCH -n 1\n./tool $PWD/wind.nc | cat\n' >job.sh
run job.sh
[ "$status" = 0 ] || give_up "the job failed"
grep -qxF "result: $PWD/wind.nc" "$said" || wrong "the tool did not print the submitter's path"
right "the tool printed the submitter's path"
