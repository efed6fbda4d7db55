#!/bin/bash
# After a hold, a dynamically linked Go tool collects garbage beside a loop without calls. CONTROL=1: no hold.
. "$(dirname "$0")/../_lib/chains_lib.sh"
cat >../tool.go <<'END'
package main
import ("os"; _ "os/user"; "runtime"; "sync/atomic"; "time")
func main() {
    for _, err := os.Stat(os.Args[1]); err != nil; _, err = os.Stat(os.Args[1]) { time.Sleep(50 * time.Millisecond) }
    var state int32
    go func() { for atomic.StoreInt32(&state, 1); atomic.LoadInt32(&state) == 1; {} }()
    for atomic.LoadInt32(&state) == 0 { time.Sleep(time.Millisecond) }
    runtime.GC()
}
END
go build -o tool ../tool.go || give_up "no Go"
job=$(submit -n 1 -- sh -c "GOMAXPROCS=2 ./tool $top/gates/go & sleep 0.5; touch ready; wait")
is_ready() { towline ls "$job" 2>/dev/null | grep -q ready; }
await is_ready
control || { towline hold "$job" && towline release "$job"; } >/dev/null 2>&1 || give_up "it was not held"
await is "$job" running
open_gate go
end=$((SECONDS + 20))
until has_ended "$job" || [ $SECONDS -ge $end ]; do sleep 1; done
same "it is" "$(field "$job" state)" completed
