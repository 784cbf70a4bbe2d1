# Bug 63: 2,048 T gates in a layer crash the process

**Found by.** A model tester.

**How it showed.** SIGSEGV, on each worker in turn.

**Cause.** The limit on deferred cosines was tested only for a group's first round. Their product of 2^-1024 underflowed
into the sign bit, which marks a term for evaluation.

**Fix.** The compiler avoids orbit rounds if a group's cosines can multiply to less than 2^-300, and a scaling span ends
once they are below 2^-100.

**Test.** `tests/faults/engine/t_gates_on_2048_qubits_crash_the_process.py` and `ArithmeticRangeTest`.

**Cost.** Such jobs use single rounds.
