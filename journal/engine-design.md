# The engine's round structure and table

## Problem

The starting design sent every branch, also between threads, as a message to a single-writer partition, with two
barriers for each of 5,000 sub-rounds. Prototype figures for it on `hubbard`, 32 cores: 16.6 s (15.7-19.4) against
monoprop's 78 s (70-114), about 100 ns per branch and 50 ns per swept term. Merging every branch by class took 276 s on 16
cores in another prototype, against 27 s. A paper estimate of 25 ns per branch had been wrong by 4x. The target is 7.8 s.

## Options considered on paper only

- **Messages between threads.** About 56 more bytes cross cores for each branch, and ownership is static, so one
  descheduled thread stalls 10,000 barriers. Not built.
- **Slots inside the hash table.** One random access instead of two, but terms move when the table grows, which
  invalidates the lists of active terms, and the load factor multiplies the 24 bytes. Built later: see
  [table-layout.md](table-layout.md).
- **BCH syndromes as keys.** Linear and as short as sorted indices, so a product is one XOR. The fold needs the indices,
  and decoding takes microseconds.
- **Stale index entries after pruning.** Saves a random access for each removal, but a reader could match a half-written
  key in a reused slot. Rejected for correctness.
- **Caching partner slots between equal steps.** 7 bytes for each branch is 4.5 bytes per term on `hubbard` and 35 on
  `ising`, against a limit of 40 in all.

## Choice

One table for all threads of a worker, and lanes of independent classes (docs/architecture.md). A round has three
parallel loops and no barrier between sub-rounds. Integer attenuations make a term's factor independent of the path
that computed it; that is why lanes, waves and split rounds can be sized freely without changing a bit.

The same structure gives a remedy for network latency: only crossing gates need an exchange. On
`hubbard` at cutoff 3e-5 with 4 workers there are 12-15 one-way phases per layer, reductions included, against 22.5
with a random hash, where every gate crosses.

## Memory of crossing lanes

1. A fixed 250 bytes per candidate and at least 131,072 candidates per wave. Wrong: a Hubbard candidate takes about 470
   bytes and a dense one at cutoff 0 more. A dense job with 63 MiB per worker was refused at 257 bytes per term, and
   `heisenberg` on 4 workers took 55 bytes per term against 34 on one.
2. Measuring the bytes per candidate in every wave. Lanes keep their capacity from earlier waves, so the estimate only
   rose; waves shrank to one lane and a random hash needed 1,640 phases per layer.
3. Measuring only waves whose lanes are new: 22.5 phases per layer, the dense job fits, and `heisenberg` on 4 workers
   takes 45 bytes per term. The minimum of 24 MiB per worker accounts for 5 of them.
4. With a seventh of the operator and 24 MiB, lanes and candidate lists of that job still peaked at 43 MB on a worker with
   a planned hash and 58 MB with a random one, beside about 150 MB of terms. With a tenth and 12 MiB they peak at 23 and
   27 MB, and a layer takes 125 exchanges in place of 65. On one worker with 32 threads they take 27 of 695 MB. The floor
   for each peer went from 8 to 4 MiB at the same time, for the full-size job's 260 GB; that job was not run again.

## Exchanges for each wave

On 64 separate machines, latency times waves bound the job: 450 exchanges for each step at 5e8 terms, with the last six
of eleven sub-rounds of every wave nearly empty. A class has one list of gates, so lanes can be sorted by their number of
crossing gates. `hubbard_converged` at cutoff 2.5e-7 on 4 workers went from 23.1 to 17.2 exchanges per layer (one run
each; 35.7 to 31.9 with a random hash). Refining "crossing" for each class, from the labels that it can reach, would cost
more than 100 table reads for each activation and was not built.

## Overlapping transfers with local pairs

Commit 0aa8915 rotated the local pairs of a crossing gate between sending and receiving, half during the requests and
half during the replies. On 4 loopback workers of one thread (`hubbard_converged` at cutoff 2e-7, loaded machine, five
alternating runs) it took 18.1-22.5 s against 11.9-18.9 s without, although it used only 5% more processor time with an
in-memory transport. My guess is that large messages stall while their receiver computes. The machine had no `netem`, so
I could not measure the gain under latency that it was meant for, and the next commit removes it. It deserves a run on
separate machines, with a receiver that reads in the background.

## One very large class

Z on 22 qubits under 22 X rotations at cutoff 0 is one class of 4.2e6 terms: 644 bytes per term on one thread. Applying
such a round in halves fixes every round that starts with a large class. The first round grows from one term, which
nothing announces, and still peaks at 412 bytes per term.

## Bytes for each crossing branch

A request is a length byte, the key without trailing zeros and the coefficient; a reply is two bits and mostly a
coefficient. `hubbard` on 64 workers took 28.2 bytes against a target of 28, and 26.9 on 4. I blamed the six-byte section
headers and made them varints: 28.0. So the rest of the difference is longer keys and more replies with values across the
cuts of a fine partition. Sending the low byte of each mode with two counts for the high bits would save about 1.7 bytes.
