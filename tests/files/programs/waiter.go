// Stands for a tool such as yq, which leaves its signals to Go's runtime.
package main

import (
	"fmt"
	"os"
	"time"
)

func main() {
	fmt.Println(os.Getpid())
	for {
		if _, err := os.Stat("go"); err == nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
