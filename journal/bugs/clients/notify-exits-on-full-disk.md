# `notify` exited when it could not write its position

- **Found by** a model, in a code review; `clients/notify_exits_on_full_disk` showed it.
- **Cause.** The write throws the unchecked `StoreException`, and the loop retried only an `IOException`.
- **Fix.** The position advances in memory, the failure is printed, and the next batch writes again. A restart in between only repeats ids.
- **Rejected.** Retrying the write before the next batch would stop all notifications while the disk is full. The first position must still be written, or a restart would skip messages.
- **Test.** `NotifyIT.continuesWhileThePositionCannotBeWritten`.
