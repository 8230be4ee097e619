// Reads a channel's history, and the states of own posts.

import { callApi, getChannelPath } from "./dashboard-common.js";

export const PAGE_SIZE = 50;
/** A page may wait for the channel's index, or follow many unreadable messages. */
export const PAGE_TIMEOUT_MS = 30000;
const MAX_PAGE_SIZE = 1000;

/**
 * Returns the messages that precede before, a position or a time, or the newest ones if that is null: messageCount of them, and
 * up to MAX_PAGE_SIZE more until requiredId is among them. An empty page ends any other search, since a peer may have a whole
 * channel of messages that this device cannot read.
 */
export async function fetchHistory(channel, before, messageCount, requiredId = null) {
  const history = { messages: [], next: before, isComplete: true, endsAtEmptyPage: false, hasLoaded: true };
  const hasRequired = () => requiredId === null || history.messages.some(({ id }) => id === requiredId);
  const getMissingCount = () => {
    const shortfall = messageCount - history.messages.length;
    return shortfall > 0 || hasRequired() ? shortfall : Math.min(PAGE_SIZE, shortfall + MAX_PAGE_SIZE);
  };
  do {
    const parameter = typeof history.next === "number" ? "before_time" : "before";
    const query = history.next === null ? "" : `&${parameter}=${encodeURIComponent(history.next)}`;
    const path = `${getChannelPath(channel)}/history?limit=${Math.min(MAX_PAGE_SIZE, getMissingCount())}&preview=true${query}`;
    const page = await callApi("GET", path, { timeoutMs: PAGE_TIMEOUT_MS });
    history.messages.push(...page.messages);
    history.next = page.next;
    history.isComplete &&= page.complete;
    history.endsAtEmptyPage = page.messages.length === 0 && page.next !== null;
  } while (history.next !== null && getMissingCount() > 0 && !(history.endsAtEmptyPage && hasRequired()));
  return history;
}

export async function fetchState(channel, id) {
  try {
    return (await callApi("GET", `${getChannelPath(channel)}/messages/${id}`)).state;
  } catch (error) {
    if (error.code !== "unknown_message") {
      throw error;
    }
    return "unknown";
  }
}
