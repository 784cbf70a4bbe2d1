# Bug 496: the map planner's pilot repeated a saturated operator

- **Found by:** A model tester.
- **Symptom:** A job of 7 qubits and 1,500 repetitions on two workers stayed `running` at layer 0 for over 30 CPU s. With
  one worker its first step ended after 1 s.
- **Cause:** `run_pilot` lowered its cutoff until it had at least 150,000 terms, for up to eight levels of the whole
  circuit. A saturated operator never has that many, so each level cost as much as the job.
- **Fix:** The target is at most 4^n terms, and a register with fewer than `kMinPilotTermCount` strings runs no pilot, since
  its samples were always discarded. For an operator that saturates in a conserved sector, the levels end when one with
  samples sweeps less than 1.1 times the terms of the previous one. The pilot only selects the partition, on which no
  result depends.
- **Tests:** `BackgroundPlanTest.PilotOfARegisterWithTooFewStringsRunsNoStep`, `PilotLevelsEndWhenTheOperatorHasSaturated`
  and the slow `tests/faults/capacity/spread_start_takes_long.py`. All fail without the fix.
- **Cost:** The map of a saturated operator is planned from a coarser cutoff. From 8 qubits on, the pilot still runs
  several levels before the first step, each within `kMaxSweptTermCount` as far as predicted.
- **Failed attempt:** The limit on growth alone saved one level of eight on 8 qubits.
