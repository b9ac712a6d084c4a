package main

import "testing"

// An edit to the shipped source must not leave a bug that can no longer be planted.
func TestEveryBugCanBePlanted(t *testing.T) {
	for _, b := range bugs {
		if _, _, err := b.apply("../../../.."); err != nil {
			t.Error(err)
		}
	}
}
