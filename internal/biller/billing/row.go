package billing

import "math/big"

// RowLine is the part of a Row that has one set of dimensions. A row's lines add up to the row.
type RowLine struct {
	Dimensions  map[string]string // nil for the usage that has none
	RunningUS   *big.Int
	VCPUMilliUS *big.Int
	MemoryMiBUS *big.Int
	SizesUS     map[string]*big.Int // without sums of 0; nil if none is left
	Values      map[string]*big.Int // likewise
}
