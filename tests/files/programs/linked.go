// Stands for a tool that is linked dynamically, since it imports os/user.
package main

import (
	"fmt"
	"os"
	"os/signal"
	_ "os/user"
	"runtime"
	"syscall"
	"time"
)

func main() {
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGUSR1)
	if len(os.Args) > 1 {
		syscall.Kill(os.Getpid(), syscall.SIGUSR1)
		<-caught
		go func() {
			for {
			}
		}()
		runtime.Gosched()
		runtime.GC() // which has to interrupt that loop
		return
	}
	fmt.Println(os.Getpid())
	for _, err := os.Stat("go"); err != nil; _, err = os.Stat("go") {
		time.Sleep(10 * time.Millisecond)
	}
}
