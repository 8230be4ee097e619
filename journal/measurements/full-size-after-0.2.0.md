# The main job at full size, after 0.2.0

## The questions

1. **Do 20,000 devices keep their promises as real processes, at 20 for each core?** 0.2.0 had 239 violations on 500 two-core machines, and has never run on 1,000 one-core
   machines. One host runs at most 900 devices, has no real power loss, and cannot show what 20,000 members send to one dead contact. The run is `phases`, seed 63,
   without CPU priorities and with the redials of killed contacts.
2. **Which of the remaining costs decide on a shared core?** A rehearsal on 100 machines, before this round's speed work, gives the profile of whole machines and tests the procedure.
   100 machines are the smallest size with earlier figures. A second rehearsal checks the final build before 1,000 machines are paid for.
