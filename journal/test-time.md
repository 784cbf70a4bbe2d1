# The time of `make test`

## Problem

A fresh checkout took 2,410 s on 32 processors; the target is 900 s, or 480 processor minutes. Three builds ran before any
test, and the longest of 23 shards of the engine's tests then took 1,330 s under ThreadSanitizer (TSan).

All times below are processor times on a machine with a load average of 30 to 130. Repeated runs differ by up to 20%.

## Options

| Option | Measured alone | Decision |
|---|---|---|
| Precompiled headers | 12 sources: 93 to 82 s | Rejected: most of the time goes into templates and code generation |
| Clang 22 with precompiled headers | The same: 66 s | Rejected: its TSan missed a planted race of a 64-byte store, which GCC's instrumentation finds |
| Batches of 12 sources of one directory | TSan build: 29 minutes, against about 65 extrapolated from the 12 sources | Sanitizer builds. The release build stays the one that users get, and still checks each source's includes |
| `-Og` for `-O1` under AddressSanitizer (ASan) | One batch: 25 s against about 50; `-O0` 38 s | Outside the components that compute. Not under TSan, whose tests are nearer to their timeouts |
| Rarer garbage collection in GCC | It was 9% of that batch | Sanitizer builds |
| Huge pages for the compiler's heap | Within the noise | Rejected |
| LLVM 22's TSan runtime with GCC's instrumentation | Two cases: 9.9 to 5.9 s, and 23 to 12 s. The runtime had 85% of the samples | Adopted. It reports the planted race |
| Rotations of the reference state vector in place | Not alone. Allocation was 43% of the samples of one case | Adopted |
| Relaxed loads of the index's tags under TSan | `CachedBranchesSendNoKeys`: over 770 s to 307 s | Adopted. The other builds load them without ordering, so TSan now sees fewer false orderings |
| clang-tidy 22 for 16 | 12 sources: 156 to 71 s; all: 45 minutes | Adopted, with all checks of version 16 and 33 new ones |
| Precompiled headers for clang-tidy 22 | 5 sources: 20.4 against 20.5 s | Rejected |
| ASan kernels without unrolling, or with traps for UBSan's reports | 220 and 194 s, against 210 to 260 s | Rejected |
| ASan kernels without `flatten`; also without inlining of functions called once | 177 s; 144 s | Adopted. `-Og` would give 78 s, but the tests spend their time there |
| No libstdc++ assertions under TSan | Two cases: 9.9 to 7.4 s, and no change | Adopted. The ASan build runs the same tests with them |

The long suites now run case by case, the longest first. Each stage starts when its executable exists. Compilation, clang-tidy
and the cases without real-time limits run under `nice`, in the time that the cluster tests spend waiting.

## Result

**The target is not shown to be met, and it is missed on Zen 3.**

| Run | Time |
|---|---|
| bf41337, fresh, 32 Zen 5 processors that fault tests also used | 1,759 s; 374 processor minutes without the clusters' daemons |
| 4a0e960, on that build, the same shared machine | 900 s; all passed |
| 4a0e960, fresh, 32 idle processors of family 25 without AVX-512 (Zen 3) | Stopped after 986 s, with the three unit stages, clang-tidy and the TSan system tests unfinished |

374 minutes are 700 s on 32 processors, so the total work is the limit. There is no fresh run on an idle Zen 5 machine.
The largest parts are the engine's cases under TSan (72 minutes), the three builds and clang-tidy (45).
