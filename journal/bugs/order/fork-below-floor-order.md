# A wiped reader had a forked author's later posts without earlier ones (open, not traced)

- **Found by:** A tester (a model), in one recorded load: `run_load.py --seed 7203 --nodes 7 --rate 8 --duration 110 --fault-interval 2 --fault-scale 0.4
  --faults stutter,pause_kill,kill,fork,wipe,restore,hot_backup,partition --features retention,sync,attachments,clocks`.
- **Showed as:** 80 reports of `channel_order`. In those that were read, a wiped reader starts above a pruned floor and stays in sequence order, but lacks saved posts of the author's earlier disk.
- **Cause:** Unknown. It may be an error of the checker, or follow from the rule that an author merges no branch below a peer's floor. The load was not repeated.
