# Second reading of the tests that the fixes of access and syncs replaced

A model that wrote none of these changes compared the versions at 3c98c371 and 830feb4d. The verdicts come from reading: no replaced test was run against a reverted fix.

## Do a genuine and a forged readmission look the same?

Yes, in the setups of these tests. The successor is offline from before the removal until after its appointment. A readmission one second before the appointment, and
one that a thief makes a second after it and spreads among the other devices, give every device the same statements in the same order. No device sees both events
happen, and the signer chooses the version. Witnesses do not help: each has the readmission before it has the appointment, in both runs. A revocation on the
offline successor changes nothing. The reversal is therefore necessary, unless a replaced administrator may undo a removal.

One half of the earlier fix needed no reversal. Both scripts complained that `set-administrator` prints the member under "members kept", and proposed to report the
later removal to the successor. Only the member reports `awaiting_administrator`. The successor, which has to act, lists it as an ordinary former member.

## Verdicts

| Test | Verdict |
| --- | --- |
| `access/appointment_removes_readmitted_member`, `access/revocation_voids_earlier_readmission` | The premise is gone, but the replacements are looser than `permanent-removals.md` says. They do not require the denial: `if member.id in formerMembers` accepts both outcomes, also in the control run. A build that denies a member which was never removed passes the first script's control. Require the denial, except in that control. The second script's control is now denied too, so it omits no trigger. |
| `RosterChangeTest`, the two uncopied readmissions | The premise is gone. Both require the denial, and that one `add-member` ends it; one also requires `AWAITING_ADMINISTRATOR` and the key. |
| `RosterChangeTest`, the addition that only some members had | The premise is gone: a member in a partition signs the same attestation. It keeps its assertions, after an appointment. |
| `MemberGrantTest` | The premise is gone: a device cannot tell that its data directory is a backup, so `keyDisclosed: false` was never provable, also before the first key. The assertion that the undone addition reads nothing remains. Both deleted cases only checked that flag. |
| `RevokedAdministratorTest` | Stricter: one new case, and none changed. |
| `dashboard/recovered_post_shown_as_saved` | As strict. It reloaded the page before too, and still requires the post to be listed. |
| `DashboardStateIT` | The premise of a recovery without input is gone with the permanent token. It keeps the assertion on the draft, and adds one on the refusal. |
| `DashboardPostingIT` | As strict. The new URL differs only in its fragment, and both assertions on the queued post remain. |
| `DashboardUpdateIT` | As strict. `--wait=stored` is the earlier behavior of `remove-member`. |
| `CommandOutcomeIT` | As strict for its subject, the port. The rest of the URL must now differ, which `DashboardTokenIT` covers. |
| `UnwrittenStatementTest` | As strict. The author disconnects after the holder has the statement, and the test still requires a closed log that has it. |
| `AttachmentSavingTest.extendRetentionWithoutOneMember` | As strict. Dropping the author's recruitments restores the documented precondition that no holder has the log, and the filter ends before the part under test. |

Both scripts of the first row have since been changed to require the denial, and that the denied member reads nothing. Both controls omit the removal, and require that the member stays.
