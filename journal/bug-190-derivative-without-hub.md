# Bug 190: a derivative has no unseen error without a hub

**Found by.** A model tester, in the fix of bug 72.

**How it showed.** The derivative of a GHZ state's parity by its phase met the tolerance and was up to 118 bars off.

**Cause.** The derivatives of the truncated branches were summed only at a hub.

**Fix.** They are summed everywhere, each times the branch's largest absolute value in the initial states. Since bug 188, a
parity is also a hub. The stored field keeps its name, `hub_derivative_l1`.

**Test.** `derivative_lacks_unseen_error_without_hub.py`.

**Cost.** Bars of derivatives can be wider.
