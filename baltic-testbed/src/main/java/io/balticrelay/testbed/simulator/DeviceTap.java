package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.simulator.network.TrafficTap;
import io.balticrelay.testbed.workload.Micros;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Counts, traces and intercepts one device's traffic. */
final class DeviceTap implements TrafficTap {
  private record LaneKey(MemberId peer, Lane lane) {}

  private final DeviceContext context;
  private final FrameStatistics statistics;
  private final Map<LaneKey, Long> releaseTimes = new HashMap<>();
  private @Nullable DeviceTrace trace;
  private @Nullable CpuBudget cpuBudget;
  private @Nullable FrameInterceptor interceptor;
  private UnaryOperator<Frame> rewriter = UnaryOperator.identity();
  private long livePayloadCount;
  private long brokeredSecond;
  private int brokeredCount;
  private int maxBrokeredCount;

  DeviceTap(DeviceContext context, FrameStatistics statistics) {
    this.context = context;
    this.statistics = statistics;
  }

  DeviceTrace startTrace() {
    trace = new DeviceTrace(context);
    return trace;
  }

  void setCpuBudget(CpuBudget cpuBudget) {
    this.cpuBudget = cpuBudget;
  }

  void setInterceptor(FrameInterceptor interceptor) {
    this.interceptor = interceptor;
  }

  void setRewriter(UnaryOperator<Frame> rewriter) {
    this.rewriter = rewriter;
  }

  /** Returns the payloads received on the live lane since the previous call. */
  long takeLivePayloadCount() {
    long count = livePayloadCount;
    livePayloadCount = 0;
    return count;
  }

  /** Returns the most offers that the device has forwarded for others in one second. */
  int getMaxBrokeredRate() {
    return maxBrokeredCount;
  }

  private void countBrokeredOffer() {
    long second = context.getTimeMicros() / Micros.SECOND;
    brokeredCount = second == brokeredSecond ? brokeredCount + 1 : 1;
    brokeredSecond = second;
    maxBrokeredCount = Math.max(maxBrokeredCount, brokeredCount);
  }

  void traceLine(Supplier<String> text) {
    if (trace != null) {
      trace.addLine(text.get());
    }
  }

  @Override
  public Frame onSend(@Nullable MemberId peer, Frame original, int encodedBytes) {
    Frame frame = rewriter.apply(original);
    if (cpuBudget != null) {
      cpuBudget.chargeSentFrame(frame);
    }
    if (context.getTimeMicros() >= 0) {
      statistics.addFrame(frame, encodedBytes);
      if (frame instanceof Offer offer && !offer.offerer().id().equals(context.getMemberId())) {
        countBrokeredOffer();
      }
    }
    if (trace != null) {
      trace.addLine("-> " + peer + " " + encodedBytes + " B " + frame);
    }
    if (!context.options().usesCodec()) {
      return frame;
    }
    ByteBuffer bytes = ByteBuffer.allocate(FrameCodec.getEncodedSize(frame));
    FrameCodec.encodeFrame(frame, bytes);
    return FrameCodec.decodeFrame(bytes.flip());
  }

  @Override
  public void onReceive(MemberId peer, Frame frame, VirtualProcess process, Runnable delivery) {
    if (cpuBudget != null) {
      cpuBudget.chargeReceivedFrame(frame);
    }
    if (frame.getLane() == Lane.LIVE) {
      livePayloadCount += frame.getPayloadCount();
    }
    if (trace != null) {
      trace.addLine("<- " + peer + " " + FrameCodec.getEncodedSize(frame) + " B " + frame);
    }
    if (interceptor == null) {
      delivery.run();
      return;
    }
    long delayMillis =
        interceptor.getDelayMillis(
            context.directory().findDevice(peer), context.device().index(), frame);
    long nowMicros = context.getTimeMicros();
    LaneKey key = new LaneKey(peer, frame.getLane());
    if (delayMillis == 0 && releaseTimes.getOrDefault(key, Long.MIN_VALUE) < nowMicros) {
      delivery.run();
    } else if (delayMillis != FrameInterceptor.DROP) {
      long releaseMicros = releaseTimes.merge(key, nowMicros + delayMillis * 1000, Math::max);
      process.scheduleMicros(releaseMicros - nowMicros, delivery);
    }
  }

  @Override
  public void onPacket(boolean isTcp) {
    if (cpuBudget != null) {
      cpuBudget.chargePacket(isTcp);
    }
  }

  void onTick() {
    if (cpuBudget != null) {
      cpuBudget.chargeTick();
    }
  }

  @Override
  public void onHandshakeCompleted() {
    if (cpuBudget != null) {
      cpuBudget.chargeConnection();
    }
  }

  @Override
  public void onConnectionEvent(@Nullable MemberId peer, Supplier<String> description) {
    traceLine(() -> description.get() + (peer == null ? "" : " with " + peer));
  }
}
