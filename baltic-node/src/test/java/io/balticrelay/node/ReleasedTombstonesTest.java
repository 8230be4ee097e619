package io.balticrelay.node;

/** The same checks on a data directory that commit c5910364 wrote: format 3 with tombstones. */
class ReleasedTombstonesTest extends ReleasedFeaturesTest {
  @Override
  String getFixtureName() {
    return "release-c5910364";
  }
}
