# Bug 1521: term budgets report a tolerance as met 8 bars off, in an entangled state

- **Found by** a model tester.
- **Symptom.** An Ising quench from a graph state on 16 spins errs by 0.118 with a bar of 0.014, and the tolerance of 0.1 is reported as met. Loschmidt
  echoes on 10 qubits erred by 1.1 to 2.8 bars, and a Hubbard chain from an interacting state by 1.39.
- **Cause.** The bars of budgets scale with the reference values of the lost strings, and all budgets lose the same long strings. The reference starts from
  the cumulants of two qubits, or of four Majorana operators. If the state has higher ones, the losses, the correction and the differences all omit their
  values. [Bug 1062](bug-1062-quartic-observable-in-prepared-state.md) had excluded only quartic observables of fermions.
- **Fix.** `accuracy` runs budgets only in the kinds of state on which their bars were calibrated (`budget_calibration.cc`). It tests the state's values, not
  the form of its input: the state has to be Gaussian in a Majorana basis, or a product of pure clusters of at most 2 spins or 4 fermionic orbitals, which the gates connect. Other jobs use cutoffs, whose bars
  measure what their reference lacks.
- **Distant pairs.** My first version admitted any pairs. On an Ising ring of 14 spins with opposite sites paired, 3 of 14 correlations then erred by 1.3 to 2.8 bars at 1e4 terms. With pairs on
  bonds, and in product states, none of 28 exceeded 0.53 bars. Distant pairs of fermions were not measured.
- **Not built.** A bar that covers such states. It needs the lost strings' true values in the initial state beside their reference values, and the dropped
  branches are never listed.
- **Tests.** `test_bars_cover_an_ising_quench_from_a_graph_state` in `tests/local/test_budget_error_bars.py`, and `budget_calibration_test.cc`.
- **Cost.** These jobs trust fewer steps and take longer. With the tolerance 0.01 and 1e4 terms, the quench trusts 12 steps in 6.5 s instead of 20 in 3.8 s, on a
  loaded machine. Two kinds of state lose their budgets without a shown need: mixed products that are not diagonal, and Gaussian states that `prepare` creates in clusters of 5 to 11 qubits.
