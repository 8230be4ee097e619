# Plan: the open wrong answers

The fixes of F, G and H of [the closing runs](../measurements/closing-runs.md), and of three causes among [the histories with budgets](budgets.md), are applied.
They still need the full suites. `docs/known-issues.md` lists what is open.
