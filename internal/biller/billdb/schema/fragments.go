package schema

import "fmt"

// PostgreSQL moves a value that does not fit in a block to a TOAST table, in chunks of 2 kB. All sessions add those one by one at the
// end of one index, and so wait for each other. From format 8 on, a page is therefore cut into fragments that fit. The first is in the
// row of table bill_pages that has the page's number, and the others are in rows with negative numbers.
const (
	// MostFragments is how many a page can have. The last of so many may have any length.
	MostFragments = 1 << 10
	// FragmentedPages is the number of the first page that can have only one.
	FragmentedPages = 1 << 31 / MostFragments
)

// FragmentNumber returns column page for a page's nth fragment, counting from 0.
func FragmentNumber(page, n int) int {
	if n == 0 {
		return page
	}
	return -page*MostFragments - n
}

// WholePage is an expression for the page whose first fragment is in a row `p` of table bill_pages.
func WholePage() string {
	return "p.data || coalesce((SELECT string_agg(data, '' ORDER BY page DESC)" + laterFragments() + "), '')"
}

// PageLength is an expression for the length of WholePage. It reads no value that is in a TOAST table.
func PageLength() string {
	return "(octet_length(p.data) + coalesce((SELECT sum(octet_length(data))" + laterFragments() + "), 0))"
}

func laterFragments() string {
	return fmt.Sprintf(` FROM bill_pages AS f WHERE f.window_start = p.window_start AND f.batch = p.batch AND f.sheet = p.sheet
		AND f.page < CAST(p.page AS BIGINT) * -%d AND f.page > (CAST(p.page AS BIGINT) + 1) * -%[1]d`, MostFragments)
}
