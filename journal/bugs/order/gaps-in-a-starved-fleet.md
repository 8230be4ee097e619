# Twelve `gap` violations in a starved fleet (open, untraced)

- **Found by:** A benchmark that a model ran: `steady` with 900 devices, seed 73422, on `aa49594b`. The host withheld 3,019 s of CPU time, and the median return was 84 s late.
- **Showed as:** 12 `gap` among 185 violations. Only the counts were printed, and the record is gone.
- **Cause:** Unknown. `DeviceStreamChecker.checkCompleteness` reports `gap` if a device stream has not delivered, at the run's end, what its channels delivered 10 to 20 s earlier.
  Starved readers could do that without skipping anything, the more so since a catch-up now throttles them. That is a guess; a real skip has the same count.
- **Attempts:** The same seed with 240 devices on two cores (twice), three, four and six cores of a busy host had no `gap`. On two cores it had over 220 other violations, on three 12, and otherwise none.
  The run with 20,000 devices has no `gap` either.
- **Test:** None.
