# Chat omitted messages after a second addition

- **Found by:** The tester of the clients, a model.
- **How it showed:** The messages between a removal and a new addition were never printed.
- **Cause:** Chat subscribed after the messages that it could not decrypt yet.
- **Fix:** Without access, it waits for the keys, and subscribes after its last printed message.
- **Cost:** A member that is removed at the start prints only pages until it is added again.
- **Test:** Only the script `clients/chat_readded_member_skips_messages`.
