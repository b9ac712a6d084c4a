package export

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
)

// Of the schema's leaves, these make a tally.
const hostLeaf, epochLeaf, seqLeaf, timeLeaf, reportedLeaf = 0, 1, 2, 7, 8

const (
	// A read may be a request to another machine, so it is large.
	tallyReadBytes = 4 << 20
	mostTallying   = 8 // row groups at once
)

// TallyParquet reads a file that a Writer of any release made, and adds up its events as a manifest does. It
// decodes every page of every column, which checks their checksums.
func TallyParquet(r io.ReaderAt, size int64) (total event.Tally, err error) {
	defer recoverAs(&err)
	file, err := parquet.OpenFile(r, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(int(min(size, tallyReadBytes))))
	if err != nil {
		return total, err
	}
	hasRows := func(row any) bool { return parquet.EqualNodes(file.Schema(), parquet.SchemaOf(row)) }
	if !hasRows(parquetRow{}) && !hasRows(level2Row{}) && !hasRows(level1Row{}) {
		return total, errors.New("its columns are not those of an export")
	}
	var adding sync.Mutex
	var groups errgroup.Group
	groups.SetLimit(min(runtime.GOMAXPROCS(0), mostTallying))
	for _, group := range file.RowGroups() {
		groups.Go(func() (err error) {
			defer recoverAs(&err)
			tally, err := tallyGroup(group)
			adding.Lock()
			defer adding.Unlock()
			total.Add(tally)
			return err
		})
	}
	err = groups.Wait()
	return total, err
}

// recoverAs is needed as a file's footer and its pages' headers have no checksum, and the library
// panics on some damage to them.
func recoverAs(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("it is not valid Parquet: %v", cause)
	}
}

func tallyGroup(group parquet.RowGroup) (tally event.Tally, _ error) {
	var hosts []string
	var numbers [len(leaves)][]int64
	names := map[string]string{}
	values := make([]parquet.Value, 1024)
	for leaf, chunk := range group.ColumnChunks() {
		var take func(parquet.Value)
		switch leaf {
		case hostLeaf:
			take = func(v parquet.Value) {
				name, known := names[string(v.ByteArray())]
				if !known {
					name = string(v.ByteArray())
					names[name] = name
				}
				hosts = append(hosts, name)
			}
		case epochLeaf, seqLeaf, timeLeaf:
			take = func(v parquet.Value) { numbers[leaf] = append(numbers[leaf], v.Int64()) }
		}
		rows, given, err := readChunk(chunk, values, take)
		if err != nil {
			return tally, err
		}
		if rows != group.NumRows() {
			return tally, fmt.Errorf("column %d has %d of its group's %d rows", leaf, rows, group.NumRows())
		}
		if leaf == reportedLeaf {
			tally.Moved = uint64(given)
		}
	}
	keys := map[event.Producer]event.DigestKey{}
	for i, host := range hosts {
		p := event.Producer{Host: host, Epoch: event.Epoch(numbers[epochLeaf][i])}
		key, known := keys[p]
		if !known {
			key = p.DigestKey()
			keys[p] = key
		}
		tally.Digest += key.Term(event.Seq(numbers[seqLeaf][i]), event.Time(numbers[timeLeaf][i]))
	}
	tally.Events = uint64(len(hosts))
	return tally, nil
}

// readChunk counts a column's rows and the values that are not null. If take is set, it gets each value.
func readChunk(chunk parquet.ColumnChunk, values []parquet.Value, take func(parquet.Value)) (rows, given int64, _ error) {
	pages := chunk.Pages()
	defer pages.Close()
	for {
		page, err := pages.ReadPage()
		if err == io.EOF { //nolint:errorlint // one that is wrapped is a file that ends early
			return rows, given, nil
		}
		if err != nil {
			return 0, 0, err
		}
		rows, given = rows+page.NumRows(), given+page.NumValues()-page.NumNulls()
		for reader := page.Values(); take != nil && err == nil; {
			var n int
			n, err = reader.ReadValues(values)
			for _, v := range values[:n] {
				take(v)
			}
		}
		parquet.Release(page)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, 0, err
		}
	}
}
