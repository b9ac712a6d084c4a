// Package tails corrects the renews that overtook a late change, when two journals of one host each have a part.
//
// A tracker of release 0.3 corrects such renews itself, but knows only those of its own journal. A tail is the renews
// that another journal has landed after its last change of a sandbox. This package works out the events that undo them.
//
// # Invariants
//
//  1. No tracked event, usage event or note takes part. Billing decides what a tracked event overrules.
//  2. Saving a correction twice changes no bill, so corrections need no ids.
package tails
