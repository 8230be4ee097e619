package io.balticrelay.node;

/** The same checks on a data directory that release 0.2.0 wrote, in store format 5. */
class ReleasedFormat5Test extends ReleasedFeaturesTest {
  @Override
  String getFixtureName() {
    return "release-0.2.0";
  }
}
