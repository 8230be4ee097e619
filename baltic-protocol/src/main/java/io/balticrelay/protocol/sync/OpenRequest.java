package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.MessageRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request whose answer has not yet been received and processed in full. */
final class OpenRequest {
  final Downloader.Download download;
  final ChannelPeer peer;
  final RequestFrame frame;
  final List<Piece> pieces;
  final int estimatedBytes;
  final long sentMillis;
  final long deliveredBytesAtStart;
  int unprocessedRangeCount;
  int attemptedSpanCount;
  boolean isAnswered;
  boolean isOverdue;
  private int pieceIndex;
  private long receivedBytes;

  OpenRequest(
      Downloader.Download download,
      ChannelPeer peer,
      RequestFrame frame,
      List<Piece> pieces,
      int estimatedBytes,
      long deliveredBytesAtStart) {
    this.download = download;
    this.peer = peer;
    this.frame = frame;
    this.pieces = pieces;
    this.estimatedBytes = estimatedBytes;
    this.sentMillis = download.channel().getContext().getTimeMillis();
    this.deliveredBytesAtStart = deliveredBytesAtStart;
  }

  /** Returns the piece that {@code range} continues, or null if it was not requested. */
  @Nullable Piece acceptRange(MessageRange range) {
    while (pieceIndex < pieces.size()
        && !pieces.get(pieceIndex).feed.author.equals(range.author())) {
      pieceIndex++;
    }
    if (pieceIndex == pieces.size() || receivedBytes > frame.maxBytes()) {
      return null;
    }
    Piece piece = pieces.get(pieceIndex);
    if (range.firstSequence() != piece.nextSequence
        || range.firstSequence() > piece.span.lastSequence()) {
      return null;
    }
    piece.nextSequence = range.getLastSequence() + 1;
    piece.feed.recordOverrun(range.getLastSequence() - piece.span.lastSequence());
    receivedBytes += range.getPayloadBytes();
    return piece;
  }

  void releasePieces() {
    pieces.forEach(download.missingFeeds()::releasePiece);
  }
}
