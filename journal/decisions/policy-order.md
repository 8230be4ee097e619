# The order of retention policies

A channel keeps one policy, that with the highest version, and versions are times. A fast clock thus let an earlier, shorter policy beat a later extension, whenever neither the node nor the authority's directory knew it.
The rule is that of two policies whose order is in doubt, the longer applies. Only the last option below was built; the others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Add a bias that grows with the period to the version. | Needs no new statement, and works in 0.2.0. But a shortening inherits the bias of the policy that it replaces, and then beats every later extension that has missed it. `RetentionRule` also reads the version as a time. |
| The applying node signs what the policy replaces. | Any member could replay an old "off", and a quota or a revocation could remove the statement. |
| A policy names one version and one period that it has seen. | "Off" with a future version, then one day, then an unaware "off": the last counts as seen. |
| The authority signs a permanent record that lists the replaced versions. | Chosen. |

The record is in the policy's body, so the text form is still one statement, which 0.2.0 accepts. A carrier stores it as a statement of its own, which outlives the policy.
An answer to a `PolicyLookup` carries a longer record in a new field: 0.2.0 rejects a peer that answers with another kind of statement.

`signPolicy` without known policies adds no record unless the authority's directory has one for the channel. Otherwise a program with a read-only authority could never shorten a period.
