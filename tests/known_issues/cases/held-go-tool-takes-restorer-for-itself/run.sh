#!/bin/bash
# After a hold, a dynamically linked Go tool looks for an optional file beside its program. CONTROL=1: no hold.
. "$(dirname "$0")/../_lib/chains_lib.sh"
cat >../tool.go <<'END'
package main
import ("fmt"; "os"; _ "os/user"; "time")
func main() {
    for _, err := os.Stat(os.Args[1]); err != nil; _, err = os.Stat(os.Args[1]) { time.Sleep(50 * time.Millisecond) }
    own, _ := os.Executable()
    text, err := os.ReadFile(own + ".conf")
    if err != nil { text = []byte("default of " + own) }
    fmt.Println(string(text))
}
END
go build -o tool ../tool.go || give_up "no Go"
printf tuned >tool.conf
job=$(submit -n 1 -- sh -c "./tool $top/gates/go & sleep 0.5; touch ready; wait")
is_ready() { towline ls "$job" 2>/dev/null | grep -q ready; }
await is_ready
control || { towline hold "$job" && towline release "$job"; } >/dev/null 2>&1 || give_up "it was not held"
open_gate go; ended "$job"; show "$job"
same "it read" "$(towline logs "$job" | tail -n 1)" tuned
