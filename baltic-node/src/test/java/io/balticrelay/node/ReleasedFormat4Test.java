package io.balticrelay.node;

/** The same checks on a data directory that commit 4dfb187f wrote, in store format 4. */
class ReleasedFormat4Test extends ReleasedFeaturesTest {
  @Override
  String getFixtureName() {
    return "release-4dfb187f";
  }
}
