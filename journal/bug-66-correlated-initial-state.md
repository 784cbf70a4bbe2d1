# Bug 66: a tolerance is met with 0.997 for -0.029 in a GHZ state

**Found by.** A model tester.

**How it showed.** One spin with weak bonds to 400 spins in a GHZ state was 159 bars off, with `stop_reason`
`tolerance`.

**Cause.** The reference is a product over blocks, so it gave the truncated terms X0 Zi Zj the value 0 for 1. The bar
took a correction of 0 as evidence.

**Fix.** The bar is at least the unseen error of docs/accuracy.md, which `ResidualRecorder` measures.
journal/error-bars.md has the design and the options.

**Test.** `tolerance_met_with_correlated_initial_state.py`, and `tests/local/test_unseen_errors.py` for GHZ and cat
states that the circuit creates and for derivatives.

**Cost.** See journal/error-bars.md. `error_scales` of a stored result has four more optional fields.
