// Package storetest has only tests. They run replicas as real processes, under load and with the
// biller, through the faults that need an operator or a hand on the files.
package storetest
