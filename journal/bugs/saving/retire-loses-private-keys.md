# Retiring the last holder of a private channel's key made its posts unreadable

- **Found by** the tester of the operator's tools, a model: `operator/retire_loses_private_keys`, where the added member has not followed, and
  `retire_precedes_key_grant`, where its grant waits for a roster check. `retire` exited with 0 in both.
- **Cause.** `CopyTracker` required copies of the existing statements, and not of a grant that was still owed.
- **Fix.** A private channel is confirmed only if a holder is a member with a grant of this device's keys, or if every member has one.
  The same rule decides between 0 and `?` under `UNSAVED`.
- **Rejected.** Grants to the credentials of members that have not followed: only their signer can withdraw them, and it is about to be erased.
- **Cost.** While a member has never followed, `retire` needs another member online. Otherwise that one must follow or be removed; `doctor` says so.
- **Test.** `PrivateRetirementTest`.

[A grant for every member](../../decisions/grant-for-every-member.md) supersedes the costs and limits above.
