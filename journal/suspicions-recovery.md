# Suspicions about recovery and the archive

| Suspicion | Answer |
| --- | --- |
| `--confirm` passes while the bills name a forgotten host. | [Bug 120](bugs/bug-120-confirmed-with-a-host-forgotten.md) |
| A silent cell leaves windows with no names. | [Bug 121](bugs/bug-121-names-given-up.md) |
| Queries find a resealed window's unbilled version. | [Bug 122](bugs/bug-122-archive-shows-the-unbilled-version.md) |
| `--bills` gets 413. | [Bug 123](bugs/bug-123-bills-with-a-long-tenant.md) |
| A survivor has a damaged entry. | [Bug 124](bugs/bug-124-damage-on-the-only-survivor.md), open in part |
| A destroyed cell cannot be dropped. | [Bug 125](bugs/bug-125-a-destroyed-cell-cannot-be-dropped.md) |
| A file whose directory failed to sync counts as archived. | Fixed with [bug 49](bugs/bug-049-archive-unmounted.md) |

## Without the bills, an original's events can land in closed windows

This can happen, and needs an image that the survivor never heard of. The original has events before the recovery's watermark that it did not see land. In one history, an image shipped in its place and the windows closed without them, so they must be moved. In another there was no image, and they landed and were billed just before the cell was destroyed, so moving them bills them twice. The survivor's log and the journal can be the same in both. Only the biller's record tells them apart. This is reasoned, and has no test.
