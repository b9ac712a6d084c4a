# Events of level 2: shapes, sums and the block

## The problem

Trackers that only state facts, and price lists, need two new types (`usage`, `note`) and five new fields (`boot`, `change`, `note`, `sizes`, `dimensions`). Replicas, readers and journals of 0.3.0 must go on working beside this release until the cell's level is raised. So no byte or sum of an older event may change.

## Decisions

**The new fields are in the shape.** A boot, sizes and dimensions repeat from one renew to the next, as labels do. A `change` is new for each take, so a take and its `heard` each cost a shape. They share the change's text.

A shape grew from 104 to 192 bytes. One pointer to a shared record would have kept it at 112, but code that corrects one event's boot would then change others. That was not built, since the flat form decodes as fast (below). `Builder.Bytes`, `block.Weight` and `Page.Bytes` count the new size.

**`Shape.Sizes` keeps its meaning.** The first plan was to rename it, and give the name to the event's `sizes`. A biller written for 0.3.0 would still have compiled, found no `vcpu_milli` there, and billed nothing. The event's `sizes` are `Shape.MoreSizes`.

**The running checksum leaves out the text of the boot.** It covers every other new field, and whether the event is tracked. The journal may correct a boot together with the times, after the checksum has been stored, just as it moves a time. A shape of level 2 hashes a zero byte first, which no older shape can, as a tenant is never empty. A time and a type share one word, with three bits for the type. `note` is type 8, and would have spilled into the time's lowest bit, so the type is masked.

**The window's digest did not change.** It covers only producer, seq and time, and has never covered a tenant or a value. Adding `sizes` to it alone would have protected nothing that matters more, and would have broken every reader's own check.

**Plain appends may send tracked events and notes.** A host can already report any usage, so refusing them guards nothing, and a tracker then needs no private way into the journal.

**Dimensions are allowed on a stop, and sizes are not.** A stop can carry meters, which go by their own event's dimensions.

**Block version 3 has the layout of version 2.** The number that says which built-in sizes a shape gives has six more bits, and the new fields follow the labels. One decoder reads both, and version 2 refuses those bits and types, so a cell can gate on the first byte. `Drop` and `Truncate` can leave a shape of level 2 that no event uses. `Append` then copies the used shapes and writes version 2, or the block would need a level that its events do not.

**Usage with no sandbox is found by hash.** The builder searches the last 8 shapes of a sandbox's name. Every tenant's usage would have shared the empty name, and nearly each event would have had a shape of its own.

**Exports add columns at the end, always.** Writing them only at level 2 would have made the columns of one archive, or of one `read --follow`, depend on the day.

## Numbers

Bytes of a block of renews, each of another sandbox:

| Renews | Plain | With a boot |
| --- | --- | --- |
| 1 | 53 | 63 |
| 12 | 412 | 434 |
| 1,000 | 3,451 | 2,787 (the compressor happens to do better) |

Events of level 1, in millions a second on one core. The machine was busy, so each is the best of 48 short runs, with the two builds in turn. Single runs differed by up to 40% either way.

| Block | Decode, 0.3.0 | Now | Encode, 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| 15 events | 5.91 | 5.78 | 7.08 | 7.01 |
| 1,000 | 24.9 | 24.5 | 9.63 | 9.71 |
| 16,000 | 113 | 122 | 39.9 | 44.0 |

Building and encoding 8,000 events of 200 sandboxes is 8% slower, and of 8,000 sandboxes no slower. JSON Lines, CSV and CloudEvents are exported as fast as before. Parquet fell from 1.16–1.24 to 0.97 million a second on four cores, for seven more leaf columns of nulls. Working out each column's null once brought that to 1.04–1.06.

## Planted bugs

Six were planted. The property tests caught three: the type's spill into the time, an empty Parquet map written as null, and an unused shape of level 2 in a block of version 2. They missed the three in the builder's comparison of shapes (the boot, the change, and nil against empty), since events that are drawn one by one hardly ever differ in only one field. `TestEventsThatDifferInOneFieldOfLevel2KeepTheirOwnShapes` was added, and catches those.
