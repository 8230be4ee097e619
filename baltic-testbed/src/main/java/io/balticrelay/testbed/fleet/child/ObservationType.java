package io.balticrelay.testbed.fleet.child;

/** The observations on a child's standard output. Each starts with its type, device and time. */
public enum ObservationType {
  PROCESS_STARTED,
  STREAM_OPENED,
  DELIVERED,
  DEVICE_STREAM_OPENED,
  DEVICE_STREAM_DELIVERED,
  PREVIEWED,
  POST_STORED,
  POST_SAVED,
  ATTACHMENT_SAVED,
  REFERENCE_READ,
  ATTACHMENT_OPENED,
  CAUGHT_UP_CHANGED,
  FIRST_STATUS,
  LINK_UP,
  LINK_DOWN,
  SAMPLE,
  FRAMES_RECEIVED,
  UNTICKETED_LINK,
  COUNTER,
  /** A node of a shared process has released its files and ports. */
  ABORTED
}
