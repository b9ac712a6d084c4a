# 1560: where the time of a close goes

**The question.** At full size, which phase of a close takes the time, and are the machines computing, sending, syncing or waiting in it? One machine holds a fifth of `big-cell` and a quarter of `big-bill`, and shows neither a network nor a slow machine. The smallest sets that hold them are 13 and 16 machines of 8 cores.
