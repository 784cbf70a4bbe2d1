# The main job on 16 machines: 0.7.0 against 0.8.0

## Questions for separate machines

Eight local workers now take 1.17 times as long as `run`. One machine has no network, no unequal speeds and a sixth of the terms, so it leaves these open.
Sixteen machines of 8 cores are the size of the target.

1. How long do `hubbard` at 9.2e-7 and the budget of 1.6e8 terms take with both releases on the same machines, over their limits, and where does the time go?
2. Do the overlap of a stage's messages and the number of its waves gain anything with real latencies? Local workers show no gain.
3. Do shares that follow measured speeds settle there, and are the `points` of 16 machines those of other maps and runs?
