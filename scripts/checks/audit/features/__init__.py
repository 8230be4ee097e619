"""The audit with retention, since, pausing, a private channel, a revocation and wrong clocks."""
