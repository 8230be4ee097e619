# A repeat's dependency was dropped in a log without floors

Random history 420019 delivered an author's post before an earlier one of another channel. The author had a `since` floor in its own feed, so it
signed the retry of an old post again, as a possible repeat. That repeat was the first message to name the other channel's post, and its successor
only inherited the dependency. Readers give a repeat no offset, and let the successor wait in its stead. But the reader looked for preceding repeats
only in a forked feed or a log with floors, and the floor was on the author's device.

The reader now looks whenever it has not just read the predecessor. That costs an index lookup for each author of a batch. `TombstoneTest` has the case.
