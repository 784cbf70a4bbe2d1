# The Python client and its packages

## Problem

Researchers need a typed Python interface with no second engine, under 30 ms of overhead for each optimizer call, and a
wheel that works without Debian's libraries.

## A child process, for local and cluster jobs

| Option | Result |
|---|---|
| Extension module | Not built. It needs a wheel for each Python version, and cancellation inside the engine; a crash or an out-of-memory kill would end the notebook. |
| Python HTTP client for clusters | Not built. It would repeat the cluster file, TLS, failover, idempotent submission and the inlining of QASM files. |
| The binary as a child process | Chosen. A whole `Objective` call with 40 parameters takes 12 ms, of which Python takes 2. |

Standard input and output are temporary files, so no size blocks. The end of the process is detected by the end of its
standard error, because `Popen.wait(timeout)` polls.

## Conversion costs

Single runs on a shared machine unless marked idle. Later figures are in past-measurements.md.

| Change | Before | After |
|---|---|---|
| No cyclic garbage collection in `build_job`, 96,000 gates | 0.78 s | 0.14 s |
| Each distinct angle expression converted once, 9,600 gates | 0.17 s | 0.07 s |
| ANTLR's SLL mode for OpenQASM 3, parsing 1,000 gates | 5.2 s | 0.30 s |
| Each distinct OpenQASM 3 line parsed once, 96,000 gates | about 40 s (extrapolated from SLL) | 5.9 s |
| Each distinct OpenQASM 3 gate statement converted once, 96,000 gates (idle, alternating, three runs) | 6.06, 5.39, 5.98 s | 0.92, 0.75, 0.80 s |
| One Matplotlib artist for a sweep of 1,000 points | 2.9 s | 0.41 s (idle) |

The first guess was that iterating over Qiskit's instructions would dominate. It takes 0.04 s for 96,000 gates.

`qiskit.qasm3.loads` took 51 s for 9,600 gates. `loads_experimental`, the native importer, rejects the `rzz` definition that
Qiskit's own exporter writes. Distinct lines still cost 0.5 ms each; removing that needs an OpenQASM 3 reader in C++.

orjson encoded the 96,000-gate job in 0.012 s against 0.12 s for `json`. It was left out so that the Debian package and the
wheel share one code path with few dependencies.

## Two traps in Qiskit

- `Statevector` applies a `PauliEvolutionGate` as the exact exponential, and hardware applies its product formula. The
  client follows the product formula.
- The default two-qubit decomposition snaps to special cases at a fidelity of 1 - 1e-9, which drops small interaction
  angles (matrix errors up to 3e-5 near the identity). The client calls `TwoQubitWeylDecomposition` with `fidelity=None`. Unitaries on three or more qubits still use
  Qiskit's own decomposition, whose largest error on 15 such matrices was 4e-11.

## Wheel

Debian has no static cpp-httplib, spdlog, simdjson or prometheus-cpp. auditwheel would not run for `pip install` from a git
URL. So the CMake installation copies the binary's 15 libraries into the wheel (7 MB). The wheel and the Debian package were
both installed and run in a minimal debootstrap root; the test suite checks the wheel with `ldd` and extracts the package.

The wheel tests compiled everything again until ccache hit: scikit-build-core selects `g++` where CMake selects `c++`. With
the same name, the three package tests take 49 s.

Debian's `python3-matplotlib` cannot be installed beside `libboost1.81-dev`, so the package only recommends it.
