// Package trackerid makes the ids of a tracker's events, and recognises a tracker's events by those ids.
//
// An id follows from the sandbox and the daemon's own id, or else the step and time of a change, so any later process works out the same id.
// Stored journals and cells have these ids, so the result for a given change must never differ between releases.
package trackerid
