package runs

// Repeats is the run of the events that a journal saved, and then found that another journal of its host had
// landed under the same ids. They are never sent, and never owed.
var Repeats = Derived(nil, "repeats")
