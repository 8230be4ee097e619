# paused_followers_hide_posts

- **Found by** a tester, a model: `scripts/bugs/retention/paused_followers_hide_posts.py`.
- **Effect.** The only unpaused follower was `current` without a saved post.
- **Cause.** By reading: a paused device without an unpaused peer registers as an archive, and each registration is visited once. Later posts that only such devices held were never offered.
- **Fix.** Such a device registers again after it has signed or acknowledged a post.
- **Cost.** One visit for each such device in 15 s at most. Its other archives share the id, and are visited again too.
- **Test.** `PausedArchiveTest` checks the registrations. Three simulated scenarios with 30 paused authors passed without the fix and were dropped; only the script shows the effect, and not in every run.
