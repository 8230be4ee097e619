// The files that the user has attached to a draft or a queued post. An upload ends with a reference or with a failure.

import { getChannelPath, uploadFile } from "./dashboard-common.js";

const MAX_ATTACHMENT_BYTES = 256 * 2 ** 20;
const INACTIVITY_TIMEOUT_MS = 300000;

/** The end of the queue of uploads. They run one at a time, since a browser has six connections for all tabs. */
let lastUpload = Promise.resolve();

export const isUploading = ({ reference, failure }) => reference === undefined && failure === undefined;

/** Returns an upload that stores file on the device of token. Calls onChange after each change of it. */
export function startUpload(channel, file, token, onChange) {
  if (file.size > MAX_ATTACHMENT_BYTES) {
    throw new Error(`An attachment must have at most ${MAX_ATTACHMENT_BYTES.toLocaleString()} bytes, got ${file.size.toLocaleString()}.`);
  }
  const path = `${getChannelPath(channel)}/attachments?wait=stored`;
  const controller = new AbortController();
  const key = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const upload = { key, channel, name: file.name, size: file.size, sentBytes: 0, cancel: () => controller.abort() };
  const updateUpload = (fields) => onChange(Object.assign(upload, fields));
  const options = { token, timeoutMs: INACTIVITY_TIMEOUT_MS, signal: controller.signal, onProgress: (sentBytes) => (upload.sentBytes = sentBytes) };
  lastUpload = lastUpload
    .then(() => uploadFile(path, file, options))
    .then(({ reference }) => updateUpload({ reference }), (error) => updateUpload({ failure: error.message }));
  return upload;
}

/** Takes an upload from the tab's storage. */
export const restoreUpload = (upload) => (isUploading(upload) ? { ...upload, failure: "the page was reloaded" } : upload);

export function describeUpload({ name, size, sentBytes, reference, failure }) {
  if (failure !== undefined) {
    return `${name}: not uploaded (${failure})`;
  }
  return reference === undefined ? `${name}: ${sentBytes.toLocaleString()} of ${size.toLocaleString()} bytes uploaded` : name;
}

/** Returns a message with a line for each upload, and then text. */
export const composeMessage = (uploads, text, formatReference = ({ reference }) => reference) =>
  [...uploads.map((upload) => `${upload.name} ${formatReference(upload)}`), text].filter(Boolean).join("\n");
