# What the dashboard does with failed and incomplete answers

A tester saw the page show cut-off lists as complete, and post text without its file. The rule: the page shows what the API says, and a failed or incomplete
answer replaces nothing silently. Only the chosen options were built; the others were rejected by reasoning.

| Problem | Option | Outcome |
| --- | --- | --- |
| An incomplete answer lacks listed messages of a peer. | Merge both lists by timestamp. | A wrong guess: conversation order follows a clock that the API does not expose. |
| | Keep the list, and add a note. | Chosen, for limited devices. A holder's list is still replaced, since its store has every message but previews. |
| A peer's page is empty, with a `next`. | Read on until 50 messages. | One selection could download a whole unreadable channel. |
| | Stop, with a note. | Chosen. Only the search for the message in view reads on. |
| A caption joins the reference. | Add a space after it. | The reference still lands in the middle of a sentence that is being typed. |
| | Keep files beside the input. | Chosen. A post then knows its uploads. Their progress needs `XMLHttpRequest`. |
| An unavailable attachment blocks others. | Fetch all at once. | Six of them take every connection, and the status poll fails. |
| | Short attempts first. | Chosen. Each unavailable one delays a first attempt by about a third of a second, where it was 20 s (calculated). |
| The port has a new owner. | Compare the member id. | The next owner can repeat it. |
| | A challenge with an HMAC | Needs a new route, and `crypto.subtle`, which only secure contexts have. |
| | A part of the token that the page never sends | Chosen. The next owner learns only the other part, which has ended with the node. |

The first tests shared one fleet and kept their channels. The growing table pushed the messages out of the window, where attachments are not fetched, so each test now unfollows its channel.
A first version also explained a followed channel `..`; the node refuses that name, so only the form needs the check.
