// Invoice prices the sizes in one tenant's bills, such as GPU-hours by type. See docs/billing/invoice.md.
//
//	go run ./examples/invoice PRICES.csv < LINES.jsonl
package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/bills"
)

// item is a record of the price list. It prices a size on the lines whose dimension has the value.
type item struct {
	name, size, dimension, value string
	pricePerHour                 *big.Rat
	microseconds                 big.Int // the usage so far
}

func readPrices(path string) (items []*item, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.FieldsPerRecord = 5
	records, err := reader.ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, r := range records[min(1, len(records)):] { // the first record is the header
		price, ok := new(big.Rat).SetString(r[4])
		if !ok {
			return nil, fmt.Errorf("%s: the price of %s is %q, which is not a number", path, r[0], r[4])
		}
		items = append(items, &item{name: r[0], size: r[1], dimension: r[2], value: r[3], pricePerHour: price})
	}
	return items, nil
}

// addUsage gives each size of each line to the first item that prices it. A size with no price is an error, and never free.
func addUsage(items []*item, lines io.Reader) error {
	for decoder := json.NewDecoder(lines); decoder.More(); {
		var line bills.Line
		if err := decoder.Decode(&line); err != nil {
			return fmt.Errorf("reading the output of `plimsoll bills --lines --format jsonl`: %w", err)
		}
		for size, microseconds := range line.SizesUS {
			i := slices.IndexFunc(items, func(it *item) bool { return it.size == size && line.Dimensions[it.dimension] == it.value })
			if i < 0 {
				return fmt.Errorf("the size %s has no price with the dimensions %v", size, line.Dimensions)
			}
			items[i].microseconds.Add(&items[i].microseconds, microseconds)
		}
	}
	return nil
}

// printInvoice rounds each item to a cent once, so that the total is the sum of what is printed.
func printInvoice(items []*item) {
	const columns = "%-16s %12s %8s %10s\n"
	fmt.Printf(columns, "item", "hours", "price", "amount")
	total := new(big.Rat)
	for _, it := range items {
		hours := new(big.Rat).SetFrac(&it.microseconds, big.NewInt(time.Hour.Microseconds()))
		amount := new(big.Rat).Mul(hours, it.pricePerHour).FloatString(2)
		places, _ := it.pricePerHour.FloatPrec()
		fmt.Printf(columns, it.name, hours.FloatString(4), it.pricePerHour.FloatString(max(2, places)), amount)
		rounded, _ := new(big.Rat).SetString(amount)
		total.Add(total, rounded)
	}
	fmt.Printf(columns, "total", "", "", total.FloatString(2))
}

func run() error {
	if len(os.Args) != 2 {
		return errors.New("give a price list, and the lines on standard input")
	}
	items, err := readPrices(os.Args[1])
	if err != nil {
		return err
	}
	if err := addUsage(items, os.Stdin); err != nil {
		return err
	}
	printInvoice(items)
	return nil
}

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "invoice:", err)
		os.Exit(1)
	}
}
