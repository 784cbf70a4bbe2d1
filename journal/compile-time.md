# Compile time

The target is a million gates in under 2 s. The test circuits are brickworks of random single-qubit rotations in
[-3, 3] with `cx` or with small ZZ rotations, so that the frame never repeats. Single runs under a load of about 10.

| Version | `hubbard` | `cx`, 288 qubits | `cx`, 1,024 | `cx`, 4,096 | ZZ, 288 | ZZ, 1,024 | ZZ, 4,096 |
|---|---|---|---|---|---|---|---|
| dense strings, one frame for the repetition | 3.7 ms | 8.4 s | 20.8 s | 34.7 s | 1.7 s | 3.4 s | 13.1 s |
| block strings and the scrambling limit | 1.1 ms | 0.55 s | 0.72 s | 1.9 s | 0.72 s | 0.83 s | 1.8 s |

The two changes were made together. The ZZ circuits never scramble, so their columns show the block strings alone.

- Dense strings cost two allocations and O(n) words each, and the tensor-product phase needs population counts, which
  the portable build calls in a library. Block strings keep nonzero 64-qubit blocks inline, with X before Z, so a product
  needs one parity.
- With `cx`, generators in the frame of the repetition's start are dense, and scheduling them is O(n) for each gate.
  Such circuits gain little from commutation, so their depth is now counted by shared qubits.

At 4,096 qubits the rest is mostly the dense `Basis` of each step (8 MB).

## Sweep positions

Not built: cutting whenever a step would need a sixth round. For gates listed one per layer along a lattice, that gives
a sweep every few gates. Sweeps follow the depth of the whole repetition instead. OpenQASM is layered by rounds rather
than cut in file order, because Qiskit writes gates in a topological order that interleaves Trotter steps.

## After raising the basis-change limit

Longer generators and denser bases raised the `cx` times to 0.92, 0.94 and 1.9 s, under a load of 33. The ZZ circuit on
4,096 qubits took 2.5 s in that run, over the target.

## Tiles in the scheduler

I had blamed the dense `Basis`. A profile of `compile_benchmark` showed 26% in the scheduler and 7% in the inference of
the Jordan-Wigner order, nearly all of it at 4,096 qubits.

- A round's bit matrix had a row for every qubit for each 64 strings, 64 KB that were cleared and then scanned with a
  cache miss each. It now stores only the tiles of 64 qubits that those strings act on.
- The inference read its 8 million variables by columns, from two arrays. It now reads one array in order.

Together, under a load of about 12, they took the 4,096-qubit circuits from 2.21 to 1.03 s (`cx`) and from 2.19 to
0.87 s (ZZ); in the profile the scheduler lost about two thirds of its time and the inference a third. My first version
of the tiles had no early exit, which would have been quadratic for two large rounds of random pairs.

On an idle Zen 3 machine the gain is smaller, and the old code was within the target: 1.21 s (1.18-1.29) to 0.91 s
(0.89-1.01) for `cx`, and 1.07 s (1.07-1.42) to 0.68 s (0.66-0.84) for ZZ. The two versions ran side by side.
