# `retire` did not copy a wholly pruned log

- **Found by** the order tester, a model: `order/retired_pruned_log_stays_behind`. A new follower stayed `behind`, and held another channel's post.
- **Cause.** `CopyTracker` required the retention policy only of a log with messages. Only its floors end the wait for a pruned post.
- **Fix.** A log with floors also needs three holders of its policy, each with the same vector, or current with newer messages.
- **Cost.** `retire` recruits replicas for such logs, and `UNSAVED` can be `?` for them.
- **Test.** `PrunedLogRetirementTest`.
