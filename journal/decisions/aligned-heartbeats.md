# A laptop answers a resting phone in the phone's phase

**The problem.** A phone aligned only the heartbeats that it sent. Five idle links woke its radio 26 and 38 times a minute, against a target of 20.

**The decision.** On a link with a long interval, the laptop sends its heartbeat and its view's changes when the phone's heartbeat arrives. It sends by itself only
in the first tick after that is 0.1 s late. The format is unchanged.

**Rejected, by reasoning.** A probe from the phone: its packet and the reply would each cause an acknowledgement. Phases from wall clocks: those may be wrong.

**Limit.** Two resting phones keep their own phases, and mDNS adds three wake-ups a minute.

**Test.** `IdleCostTest#laptopsAnswerARestingPhoneInItsOwnPhase`, and `scripts/checks/check_idle_costs.py wake-ups`.
