// The attachments that messages refer to. Their content is another member's, so only raster images enter the page.

import { callApi, createElement, createHandler, setText } from "./dashboard-common.js";

/** A larger attachment, or a later one of its message, is fetched only after a click. */
const MAX_AUTOMATIC_BYTES = 4 * 2 ** 20;
const MAX_AUTOMATIC_COUNT = 10;
/** How long each attempt waits for a source. The first is short, so that an unavailable attachment soon frees its connection. */
const SOURCE_TIMEOUTS_MS = [1000, 5000, 15000];
const INACTIVITY_TIMEOUT_MS = 40000;
/**
 * A request starts only while fewer are running, since a browser has six connections for all tabs. Retries thus leave a connection
 * for first attempts, and those leave one for content that the device has.
 */
const CONCURRENCY_LIMITS = { stored: 4, firstAttempt: 3, retry: 2 };
const MAX_NAME_LENGTH = 255;
const REFERENCE = /(?<![\w-])ba1[\w-]{98,103}(?![\w-])/g;

/** The leading bytes of each type that is shown. SVG is absent, since it can run scripts. */
const IMAGE_SIGNATURES = {
  "image/png": /^\x89PNG\r\n\x1a\n/,
  "image/jpeg": /^\xff\xd8\xff/,
  "image/gif": /^GIF8[79]a/,
  "image/webp": /^RIFF.{4}WEBP/s,
};

/** The requests that wait for a connection, each as its concurrency limit and a function that starts it. */
const waitingRequests = [];
let runningCount = 0;

/** The object URL of each listed attachment that has been fetched. */
const urlsByElement = new Map();

const visibilityObserver = new IntersectionObserver((entries) => {
  for (const { target } of entries.filter(({ isIntersecting }) => isIntersecting)) {
    visibilityObserver.unobserve(target);
    target.onVisible();
  }
});

async function findImageType(content) {
  const head = String.fromCharCode(...new Uint8Array(await content.slice(0, 12).arrayBuffer()));
  return Object.keys(IMAGE_SIGNATURES).find((type) => IMAGE_SIGNATURES[type].test(head));
}

/** Frees the content of the attachments whose messages have left the list. */
function releaseUrls() {
  urlsByElement.forEach((url, element) => {
    if (!element.isConnected) {
      URL.revokeObjectURL(url);
      urlsByElement.delete(element);
    }
  });
}

function startWaitingRequests() {
  waitingRequests.sort((first, second) => second.limit - first.limit);
  while (runningCount < (waitingRequests[0]?.limit ?? 0)) {
    runningCount++;
    waitingRequests.shift().start();
  }
}

async function runRequest(limit, sendRequest) {
  await new Promise((start) => {
    waitingRequests.push({ limit, start });
    startWaitingRequests();
  });
  try {
    return await sendRequest();
  } finally {
    runningCount--;
    startWaitingRequests();
  }
}

/** Returns the content at path, or null if button has left the list. The button shows the progress. */
async function fetchContent(button, path, { size, storedBytes }) {
  const formatProgress = (byteCount) => `${byteCount.toLocaleString()} of ${size.toLocaleString()} bytes`;
  const onProgress = (byteCount) => setText(button, `Fetching: ${formatProgress(byteCount)}`);
  const firstLimit = storedBytes < size ? CONCURRENCY_LIMITS.firstAttempt : CONCURRENCY_LIMITS.stored;
  let cause;
  onProgress(0);
  for (const [index, timeoutMs] of SOURCE_TIMEOUTS_MS.entries()) {
    try {
      const options = { timeoutMs: INACTIVITY_TIMEOUT_MS, isBinary: true, onProgress };
      const sendRequest = () => (button.isConnected ? callApi("GET", `${path}?timeout_ms=${timeoutMs}`, options) : null);
      return await runRequest(index === 0 ? firstLimit : CONCURRENCY_LIMITS.retry, sendRequest);
    } catch (error) {
      // A response that has begun ends early, and without an error code.
      if (error.code !== undefined && error.code !== "unavailable") {
        throw error;
      }
      const status = await callApi("GET", `${path}/status`);
      const isPartial = status.storedBytes > 0 && status.storedBytes < size;
      cause = isPartial ? `this device has ${formatProgress(status.storedBytes)}, and has not received the rest` : error.message;
      setText(button, `Retrying (${cause})`);
    }
  }
  throw new Error(cause);
}

async function showContent(element, content, fileName) {
  const imageType = await findImageType(content);
  const url = URL.createObjectURL(content.slice(0, content.size, imageType ?? "application/octet-stream"));
  releaseUrls();
  urlsByElement.set(element, url);
  const image = imageType === undefined ? [] : [createElement("img", { src: url, alt: "Attached image" })];
  const download = fileName ?? imageType?.replace("/", ".") ?? "attachment.bin";
  element.replaceChildren(...image, createElement("a", { href: url, download }, `Download (${content.size.toLocaleString()} bytes)`));
}

function createAttachment(reference, fileName, getAutomaticBytes) {
  const path = `/v1/attachments/${reference}`;
  const button = createElement("button", { type: "button", className: "text-button" }, "Open attachment");
  const element = createElement("div", { className: "attachment" }, button);
  const openAttachment = async (maxBytes) => {
    button.disabled = true;
    try {
      const status = await callApi("GET", `${path}/status`);
      setText(button, `Open attachment (${status.size.toLocaleString()} bytes)`);
      const content = status.size <= maxBytes(status.storedBytes) ? await fetchContent(button, path, status) : null;
      if (content !== null) {
        await showContent(element, content, fileName);
      }
    } catch (error) {
      setText(button, `Open attachment again (${error.message})`);
    }
    button.disabled = false;
  };
  button.onclick = createHandler(() => openAttachment(() => Infinity));
  element.onVisible = () => button.disabled || openAttachment(getAutomaticBytes);
  visibilityObserver.observe(element);
  return element;
}

/** Returns the last line of the text before a reference as a file name, or null if that line is no name. */
function parseFileName(precedingText) {
  const name = precedingText.split("\n").at(-1).replace(/[\p{C}/\\]/gu, "_").trim();
  return name === "" || name.endsWith(":") || name.length > MAX_NAME_LENGTH ? null : name;
}

/** Returns text with a mark for each reference, and then an element for each. A metered device fetches none before a click. */
export function createMessageBody(text, isMetered) {
  const textParts = text.split(REFERENCE);
  const attachments = (text.match(REFERENCE) ?? []).map((reference, index) =>
    createAttachment(reference, parseFileName(textParts[index]), (storedBytes) =>
      index < MAX_AUTOMATIC_COUNT ? Math.min(MAX_AUTOMATIC_BYTES, isMetered ? storedBytes : Infinity) : -1,
    ),
  );
  return [createElement("bdi", {}, textParts.join("[attachment]")), ...attachments];
}
