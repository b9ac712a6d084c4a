# A Stripe mapping has dates

An edit of `meters` may be a correction (bug 2337) or a new price (2346). Release 0.5.0 guessed which, from what each waiting event remembered of its line. Bugs 2347 and 2348 came through the gaps.

**Now an entry has `from` and `until`, and each window goes by the entries in force at its start.** An edit holds for every window that it covers. If that would change what may have been sent, it is refused with the earliest date that will do.

| Question | Options | Choice |
| --- | --- | --- |
| When is an event made? | At its first try, or at once as a draft | At once. A held event needs a value and an id to be listed, and the comparisons after a lost state add up untried events. An edit undoes each draft with its remainder, and the row is offered again like a refused one. |
| What is fixed? | Each tried line, or each meter up to its last tried window | Each meter. That is one number, which a state of 0.5.0 already has. Fixing lines would store every set of dimensions. The price is that one tenant's sent window fixes another's waiting one. |
| How is an edit judged? | By rules about entries, or by trying lines | By trying one line for each way in which the `where`s can match, at each date. A seeded test compares that with trying every line. |
| What is sent while an edit is refused? | The old entries, or nothing | Nothing. Both readings of the edit say that the old entries are wrong for new windows, and sending on would make the message's date stale. A mistake of syntax still leaves the old mapping in use. |

A row is kept only until its meters are fixed in its window, which for most windows is after the first page.

**Remainders.** If an earlier window is converted after a later one, its event may have the later one's remainder. Undoing the later one then overcharged by a unit, which seed 74 found. So a window is also fixed if undoing it would leave a remainder out of range.

**Adjustments.** For Stripe, the stream gives each row's adjustments with their windows. Those that go the same way as the row's own usage stay in its event, so identifiers are unchanged. An event for each adjusted window was rejected: it changes identifiers, and makes a credit of each correction. A row of several parts has all its adjustments in the first.

**Trials** are now read before a row is converted, so that no remainder of a trial is charged. The seeded test found that a reading from before a meter's price was added hid the trial, and that free usage was listed as `too_late`, for a person to bill.

**Old states** have no rows to convert again. An event of 0.5.0 goes if its recorded lines still fit its entry. One of 0.4.0 has no record, and is held until a person approves it. A row that 0.5.0 refused has no adjustments apart, and goes by its own window.

**Not covered.** A state that has been restored knows only what it had sent by then, so it can take an edit that the lost state would have refused. The recovery lists the differences.
