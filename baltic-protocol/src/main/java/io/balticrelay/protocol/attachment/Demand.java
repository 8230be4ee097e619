package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.port.StoreException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chunks that one user of an {@link AttachmentDownload} needs. It keeps the download open. */
abstract class Demand {
  final int firstIndex;
  final int endIndex;

  /** Whether the {@link SpaceReservation} covers the missing chunks. Only then are they fetched. */
  boolean hasSpace;

  /** Why the chunks are needed. */
  enum Purpose {
    /** This device's application waits for them. */
    READ,
    /** A neighbor's application does. */
    PROXY,
    PIN,
    REPAIR
  }

  Demand(int firstIndex, int endIndex) {
    this.firstIndex = firstIndex;
    this.endIndex = endIndex;
  }

  static boolean hasPurpose(List<Demand> demands, Purpose purpose) {
    return demands.stream().anyMatch(demand -> demand.getPurpose() == purpose);
  }

  abstract Purpose getPurpose();

  /** Returns the link over which this device was asked to pin the attachment, or null. */
  @Nullable Link getUpstream() {
    return null;
  }

  /** Only a neighbor whose distance from a copy is below this may fetch for this demand. */
  int getDistanceLimit() {
    return HolderRoutes.NO_ROUTE;
  }

  /** Runs when the set of stored chunks may have changed. */
  abstract void onProgress(AttachmentDownload download);

  /** Reports that the download has dropped this demand. */
  abstract void onFailure(StoreException failure);
}
