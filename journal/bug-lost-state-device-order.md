# A deleted `state` file let a post overtake a saved one

Found by a tester, a model, on c5910364. An author unfollowed a channel and deleted `store/state`. Readers got its next post before the saved one in that channel.

**Cause.** Only `state` recorded the author's last post in a closed channel.

**Fix.** No change of its own: the script has passed since [saving again](bug-stopped-author-never-resaves.md) opens each log that has no record of its holders.
**Cost.** That fix's. **Test.** The script, which CI runs.
