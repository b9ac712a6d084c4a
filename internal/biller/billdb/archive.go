package billdb

import (
	"context"
	"database/sql"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// The archive is a tree for each shard, and a row is one of a node's parcels. New parcels go to the
// root. A node that would grow too large hands all that it has down to its children, so a deeper
// node has older records, and those of one key are on one path. A sandbox then costs some bytes of
// a few large writes, and not a row of its own in an index.
const (
	// A node holds between one and two times nodeBytes, so that siblings do not all split at once.
	nodeBytes = 64 << 10
	// rowBytes is what a row counts for beside its parcel.
	rowBytes = 512
	// deepest keeps a node's number within 63 bits.
	deepest       = 13
	nodesPerQuery = 256
)

// node numbers a place in the trees. Deeper ones have higher numbers.
type node int64

func root(shard int) node { return node(billing.Shards + shard) }

func (n node) child(branch int) node { return n*billing.Branches + node(branch) }

func (n node) limit() int64 { return nodeBytes + int64(uint64(n)*0x9E3779B97F4A7C15>>32)%nodeBytes }

// among returns the condition that selects some nodes, and its arguments.
func (d *dialect) among(nodes []node) (string, []any) {
	args := make([]any, len(nodes))
	for i, n := range nodes {
		args[i] = int64(n)
	}
	return " WHERE node IN " + d.tuples(1, len(nodes)), args
}

// parcels visits those of some nodes, the deepest first, and each node's from its oldest on.
func (db *DB) parcels(ctx context.Context, q querier, nodes []node, visit func(node, []byte) error) error {
	where, args := db.among(nodes)
	for _, err := range each(ctx, q, "SELECT node, parcel FROM archive"+where+" ORDER BY node DESC, number", args, func(rows *sql.Rows) (n node, err error) {
		var parcel []byte
		if err = rows.Scan(&n, &parcel); err == nil {
			err = visit(n, parcel)
		}
		return n, err
	}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// Recall is billing.Options.Recall. No commit of the same biller may be in progress.
func (db *DB) Recall(ctx context.Context, keys []billing.Key, visit func(parcel []byte) error) error {
	var last node
	if err := db.sql.QueryRowContext(ctx, "SELECT coalesce(max(node), 0) FROM archive").Scan(&last); err != nil {
		return err
	}
	var nodes []node
	for _, key := range keys {
		for n, depth := root(int(key[0])), 0; n <= last && depth <= deepest; n, depth = n.child(key.Branch(depth)), depth+1 {
			nodes = append(nodes, n)
		}
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	slices.Reverse(nodes)
	for some := range slices.Chunk(nodes, nodesPerQuery) {
		if err := db.parcels(ctx, db.sql, some, func(_ node, parcel []byte) error { return visit(parcel) }); err != nil {
			return err
		}
	}
	return nil
}

func (db *DB) archive(ctx context.Context, tx *sql.Tx, byShard map[int][]byte) error {
	roots := make(map[node][]byte, len(byShard))
	for shard, parcel := range byShard {
		roots[root(shard)] = parcel
	}
	return db.place(ctx, tx, roots, 0)
}

// place adds a parcel to each of some nodes at one depth, a few at a time.
func (db *DB) place(ctx context.Context, tx *sql.Tx, parcels map[node][]byte, depth int) error {
	for nodes := range slices.Chunk(slices.Sorted(maps.Keys(parcels)), nodesPerQuery/billing.Branches) {
		loads, err := db.loads(ctx, tx, nodes)
		if err != nil {
			return err
		}
		var roomy, full []node
		for _, n := range nodes {
			if l := loads[n]; depth == deepest || l.bytes+l.rows*rowBytes+int64(len(parcels[n])) <= n.limit() {
				roomy = append(roomy, n)
			} else {
				full = append(full, n)
			}
		}
		err = db.insert(ctx, tx, table{name: "archive", rows: len(roomy), row: func(dst []any, i int) []any {
			return append(dst, int64(roomy[i]), loads[roomy[i]].rows, parcels[roomy[i]])
		}})
		if err == nil && len(full) > 0 {
			err = db.split(ctx, tx, full, parcels, depth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// load is what a node holds.
type load struct{ rows, bytes int64 }

func (db *DB) loads(ctx context.Context, tx *sql.Tx, nodes []node) (map[node]load, error) {
	where, args := db.among(nodes)
	loads := make(map[node]load, len(nodes))
	for _, err := range each(ctx, tx, "SELECT node, count(*), sum(length(parcel)) FROM archive"+where+" GROUP BY node", args, func(rows *sql.Rows) (n node, err error) {
		var l load
		err = rows.Scan(&n, &l.rows, &l.bytes)
		loads[n] = l
		return n, err
	}) {
		if err != nil {
			return nil, err
		}
	}
	return loads, nil
}

// split empties nodes into their children, along with each one's new parcel.
func (db *DB) split(ctx context.Context, tx *sql.Tx, nodes []node, parcels map[node][]byte, depth int) error {
	held, below := map[node][][]byte{}, map[node][]byte{}
	err := db.parcels(ctx, tx, nodes, func(n node, parcel []byte) error { held[n] = append(held[n], parcel); return nil })
	if where, args := db.among(nodes); err == nil && len(held) > 0 {
		_, err = tx.ExecContext(ctx, "DELETE FROM archive"+where, args...)
	}
	if err != nil {
		return err
	}
	for _, n := range nodes {
		parts, err := billing.SplitParcels(append(held[n], parcels[n]), depth)
		if err != nil {
			return err
		}
		for branch, part := range parts {
			if part != nil {
				below[n.child(branch)] = part
			}
		}
	}
	return db.place(ctx, tx, below, depth+1)
}
