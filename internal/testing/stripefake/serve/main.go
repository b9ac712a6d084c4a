// Serve runs the fake Stripe on loopback, and prints each meter event that it accepts.
//
//	go run ./internal/testing/stripefake/serve -port 12111 -meters h100_hours,a100_hours -customers cus_example
package main

import (
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
)

func main() {
	port := flag.Int("port", 12111, "the port on 127.0.0.1")
	meters := flag.String("meters", "h100_hours,a100_hours", "the event names of the account's meters")
	customers := flag.String("customers", "cus_example", "the ids of its customers, who are invoiced by calendar months")
	flag.Parse()
	fake := stripefake.New(strings.Split(*meters, ",")...)
	fake.Log = os.Stdout
	for id := range strings.SplitSeq(*customers, ",") {
		fake.AddCustomer(stripefake.Customer{ID: id, Began: time.Unix(0, 0)})
	}
	log.Print("the key is ", stripefake.Key)
	log.Fatal(http.ListenAndServe(fmt.Sprint("127.0.0.1:", *port), fake))
}
