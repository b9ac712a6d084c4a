package link

// DialStriped is DialWide without its exception for loopback, which is all that a test has.
var DialStriped = (*Net).dialStriped
