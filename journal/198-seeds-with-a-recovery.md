# Seeds with a recovery

Few ordinary seeds destroy a majority, so after changing recovery we also ran seeds with that fault always added, half of them with grants. Of 14,500 such seeds, over several commits, three failed.
Of 18,500 ordinary ones, two did, and so did seed 604 once.

| Seed | At | What it was | Now |
| --- | --- | --- | --- |
| 12,202,374, forced | c36e0ea | An earlier epoch was carried in front of older events. | [Fixed](197-an-earlier-epoch.md) |
| 12,201,718, forced | c36e0ea | The true `seq` as a word gave up an unchecked stamp. | [Fixed](194-a-record-for-partly-closed-windows.md) |
| 604 | 8ba3f32 | A host paused for 200 ms after each new epoch began, and the operator declared each one lost. | It connects at once. |
| 13,100,207, with grants | c36e0ea | The checker allowed no move to a grant that only the earlier life had given. | It does. |
| 12,303,189, forced | 8ee18c9 | Every machine lost power and most clocks came back wrong. A stamp 23 s ahead landed unshifted, before any recovery. | [Fixed](235-two-hundred-thousand-seeds.md). We had guessed that it was the error that no clock shows. |
| 11,011,905 | 98dd4fb | Six journals, a store of 48 KiB and disks that stay slow. The watermark rose at under half of real time, and the backlog missed the 40 s limit. | [Fixed](235-two-hundred-thousand-seeds.md). The disks were not the cause. |

A seed costs about 0.06 s of CPU on a quiet core, and twice that on a crowded one. The profile is flat: a quarter is allocation, and no function has 5%. A heap ballast of 32 MiB
made it no faster in two pairs of runs (16.5 and 18.8 s against 17.4 and 21.8), so nothing was changed.
