// The attachments that messages refer to. Their content is another member's, so only raster images enter the page.

import { callApi, createElement, createHandler, getChannelPath, setText } from "./dashboard-common.js";

const MAX_ATTACHMENT_BYTES = 256 * 2 ** 20;
const MAX_LISTED_COUNT = 10;
/** A larger attachment is fetched only after a click. */
const MAX_AUTOMATIC_BYTES = 4 * 2 ** 20;
const FETCH_TIMEOUT_MS = 20000;
const UPLOAD_TIMEOUT_MS = 300000;
const REFERENCE = /(?<![\w-])ba1[\w-]{98,103}(?![\w-])/g;

/** The leading bytes of each type that is shown. SVG is absent, since it can run scripts. */
const IMAGE_SIGNATURES = {
  "image/png": /^\x89PNG\r\n\x1a\n/,
  "image/jpeg": /^\xff\xd8\xff/,
  "image/gif": /^GIF8[79]a/,
  "image/webp": /^RIFF.{4}WEBP/s,
};

/** The end of the queue of fetches. They run one at a time, since a browser has six connections for all tabs. */
let lastFetch = Promise.resolve();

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

async function showContent(element, button, path, size) {
  const onProgress = (byteCount) => setText(button, `Fetching: ${byteCount.toLocaleString()} of ${size.toLocaleString()} bytes`);
  onProgress(0);
  const content = await callApi("GET", `${path}?timeout_ms=${FETCH_TIMEOUT_MS}`, { timeoutMs: 2 * FETCH_TIMEOUT_MS, isBinary: true, onProgress });
  const imageType = await findImageType(content);
  const url = URL.createObjectURL(content.slice(0, content.size, imageType ?? "application/octet-stream"));
  releaseUrls();
  urlsByElement.set(element, url);
  const image = imageType === undefined ? [] : [createElement("img", { src: url, alt: "Attached image" })];
  const download = imageType?.replace("/", ".") ?? "attachment.bin";
  element.replaceChildren(...image, createElement("a", { href: url, download }, `Download (${size.toLocaleString()} bytes)`));
}

function createAttachment(reference, isMetered) {
  const path = `/v1/attachments/${reference}`;
  const button = createElement("button", { type: "button", className: "text-button" }, "Open attachment");
  const element = createElement("div", { className: "attachment" }, button);
  const openAttachment = async (maxBytes) => {
    button.disabled = true;
    try {
      const { size, storedBytes } = await callApi("GET", `${path}/status`);
      setText(button, `Open attachment (${size.toLocaleString()} bytes)`);
      if (size <= maxBytes(storedBytes)) {
        const result = lastFetch.then(() => element.isConnected && showContent(element, button, path, size));
        lastFetch = result.catch(() => {});
        await result;
      }
    } catch (error) {
      setText(button, `Open attachment again (${error.message})`);
    }
    button.disabled = false;
  };
  button.onclick = createHandler(() => openAttachment(() => Infinity));
  element.onVisible = () => openAttachment((storedBytes) => Math.min(MAX_AUTOMATIC_BYTES, isMetered ? storedBytes : Infinity));
  visibilityObserver.observe(element);
  return element;
}

/** Returns text with a mark for each reference, and then an element for each. A metered device fetches none before a click. */
export function createMessageBody(text, isMetered) {
  const references = (text.match(REFERENCE) ?? []).slice(0, MAX_LISTED_COUNT);
  const markedText = references.reduce((result, reference) => result.replace(reference, "[attachment]"), text);
  return [createElement("bdi", {}, markedText), ...references.map((reference) => createAttachment(reference, isMetered))];
}

/** Stores file on this device, and returns its reference. */
export async function putAttachment(channel, file) {
  if (file.size > MAX_ATTACHMENT_BYTES) {
    throw new Error(`An attachment must have at most ${MAX_ATTACHMENT_BYTES.toLocaleString()} bytes, got ${file.size.toLocaleString()}.`);
  }
  const { reference } = await callApi("POST", `${getChannelPath(channel)}/attachments?wait=stored`, { body: file, timeoutMs: UPLOAD_TIMEOUT_MS });
  return reference;
}
