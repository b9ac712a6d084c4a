package billing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// An hour of the same few events must not cost more as the service grows older: the name's past is neither held nor fetched.
func TestAnHourOfAReusedNameCostsTheSameAtAnyAge(t *testing.T) {
	everyTenMinutes := func(lost ...int) minuteScript { // one cell; lives of two minutes, each on another of 333 hosts
		return func(minute int, emit func(int, int, event.Type)) {
			if life := minute / 10; minute%10 == 0 {
				emit(0, life%333, event.Claim)
			} else if minute%10 == 2 && !slices.Contains(lost, life) {
				emit(0, life%333, event.Reap)
			}
		}
	}
	for _, c := range []struct {
		name        string
		cells, days int
		script      minuteScript
	}{
		{"every reap is sent", 1, 30, everyTenMinutes()},
		{"one reap was lost", 1, 30, everyTenMinutes(4000)},
		{"a life begins as the last ends", 1, 3, func(minute int, emit func(int, int, event.Type)) {
			if minute > 0 {
				emit(0, (minute-1)%333, event.Reap)
			}
			emit(0, minute%333, event.Claim)
		}},
		{"a life begins each minute in one of 12 cells", 12, 3, func(minute int, emit func(int, int, event.Type)) {
			emit(minute%12, minute/12%333, event.Claim)
			if ended := minute - 2; ended >= 0 {
				emit(ended%12, ended/12%333, event.Reap)
			}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			testkit.Check(t, costOfAge(t, newAgedBook(c.cells, c.script), c.days))
		})
	}
}

// costOfAge fails if an hour, after so many days, holds or fetches the name's past.
func costOfAge(t *testing.T, a *agedBook, days int) error {
	a.skip(days)
	a.live(t, 10)
	_, _, err := a.book.Save()
	testkit.Check(t, err)
	a.pages.finds = 0
	a.live(t, 60)
	_, held, err := a.book.Save()
	if testkit.Check(t, err); a.pages.finds > 0 || held > 1000 {
		return hoursCost{int64(a.pages.finds), held}
	}
	return nil
}

type hoursCost struct{ finds, held int64 }

func (c hoursCost) Error() string {
	return fmt.Sprintf("the archive was asked %d times, and %d bytes are held", c.finds, c.held)
}

func TestBug67AReusedNameThatMovesOrSleepsCostsTheSameAtAnyAge(t *testing.T) {
	testkit.Slow(t)
	for name, script := range map[string]minuteScript{
		"it moves between cells": func(minute int, emit func(int, int, event.Type)) {
			emit(min(minute%3, 1), 0, []event.Type{event.Claim, event.Adopt, event.Reap}[minute%3])
		},
		"a collector reaps it in its sleep": func(minute int, emit func(int, int, event.Type)) {
			emit(0, minute%3/2, []event.Type{event.Claim, event.Hibernate, event.Reap}[minute%3])
		},
		"it wakes in another cell, with no terms": func(minute int, emit func(int, int, event.Type)) {
			emit(minute%4/2, minute/4%333, []event.Type{event.Claim, event.Hibernate, event.Wake, event.Reap}[minute%4])
		},
	} {
		t.Run(name, func(t *testing.T) { testkit.Check(t, costOfAge(t, newAgedBook(2, script), 3)) })
	}
}

func TestAReusedNameThatAlwaysRunsSomewhereCostsMoreWithAge(t *testing.T) {
	testkit.Slow(t)
	for name, script := range map[string]minuteScript{
		"its lives move, with no pause between them": func(minute int, emit func(int, int, event.Type)) {
			emit(0, 1-minute%2, event.Reap)
			emit(0, minute%2, []event.Type{event.Claim, event.Adopt}[minute%2])
		},
		"a namesake runs in another cell": func(minute int, emit func(int, int, event.Type)) {
			emit(0, minute/2%333, []event.Type{event.Claim, event.Reap}[minute%2])
			emit(1, 0, []event.Type{event.Claim, event.Renew}[min(minute, 1)])
		},
	} {
		t.Run(name, func(t *testing.T) { testkit.KnownBug(t, 67, costOfAge(t, newAgedBook(2, script), 3)) })
	}
}

func TestBug67ARoundHoldsOnlyAsManyLongPastsAsFitInMemory(t *testing.T) {
	const names, steps = 4, 24 * 60 / 2
	readings := func(maxBytes int64) int {
		a := newAgedBook(1, func(minute int, emit func(int, int, event.Type)) {
			emit(0, 0, []event.Type{event.Claim, event.Reap}[minute%2])
		})
		a.namesakes = names - 1
		a.skip(1)
		a.live(t, 10)
		_, _, err := a.book.Save()
		testkit.Check(t, err)
		a.book.MaxBytes, a.pages.finds = maxBytes, 0
		a.add(a.now.Add(-time.Hour)) // so late that it needs the past
		a.live(t, 10)
		return a.pages.finds
	}
	const forOnePast = 16 * steps * int64(unsafe.Sizeof(rules.Step{}))
	if roomy, tight := readings(640<<20), readings(forOnePast); roomy != 1 || tight != names {
		t.Errorf("the archive was read %d times with room for all, and %d times with room for one", roomy, tight)
	}
}
