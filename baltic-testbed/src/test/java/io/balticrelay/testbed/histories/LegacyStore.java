package io.balticrelay.testbed.histories;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;

/** Gives one device the data directory that release 0.1.0 wrote, and the model its messages. */
final class LegacyStore {
  static final String FOLLOWED_CHANNEL = "crew";
  static final String UNFOLLOWED_CHANNEL = "former";

  private static final Path FIXTURE_DIRECTORY =
      Path.of(
          System.getProperty("baltic.root", ".."), "baltic-node/src/test/fixtures/release-0.1.0");

  private LegacyStore() {}

  /** The other author in the fixture is a device whose store is now empty. */
  static void installFixture(World world, ModelChannel followed, ModelChannel unfollowed)
      throws IOException {
    Device device = world.devices.get(3);
    Device otherAuthor = world.devices.get(1);
    Device.copyTree(FIXTURE_DIRECTORY, device.directory);
    device.getFollowing(followed).isFollowed = true;
    addPosts(world, otherAuthor, followed, "first", "", "third");
    addPosts(world, device, followed, "saved", "unsaved");
    addPosts(world, device, unfollowed, "former");
    for (ModelPost post : world.posts) {
      device.store.ownPosts.set(post.index, post.author == device);
      post.mayBeReleased = post.author == otherAuthor;
      if (!post.label.equals("unsaved")) {
        post.savedMillis = post.postedMillis;
        device.store.heldPosts.set(post.index);
      }
    }
  }

  private static void addPosts(World world, Device author, ModelChannel channel, String... texts) {
    BitSet predecessors = new BitSet();
    for (String text : texts) {
      ModelPost post = world.addPost(author, channel, text);
      post.isLegacy = true;
      post.predecessors.or(predecessors);
      predecessors.set(post.index);
    }
  }
}
