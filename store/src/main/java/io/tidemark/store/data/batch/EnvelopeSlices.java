package io.tidemark.store.data.batch;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Envelope;

/** An {@link Envelope} whose fields stay where they lie. It is filled in anew for each use. */
public final class EnvelopeSlices {
  public final ByteSlice caller = new ByteSlice();
  public final ByteSlice procedure = new ByteSlice();
  public final ByteSlice packedId = new ByteSlice();
  public long millis;

  /** As {@link Envelope#codeOf} gives it. */
  public int role;

  public long fingerprint;

  public static EnvelopeSlices of(Envelope envelope) {
    var slices = new EnvelopeSlices();
    slices.caller.set(ByteSlice.of(Bytes.utf8(envelope.caller().name()).array()));
    slices.procedure.set(ByteSlice.of(Bytes.utf8(envelope.procedure()).array()));
    slices.packedId.set(ByteSlice.of(envelope.packedId().array()));
    slices.millis = envelope.millis();
    slices.role = Envelope.codeOf(envelope.caller().role());
    slices.fingerprint = envelope.fingerprint();
    return slices;
  }

  public Envelope toEnvelope() {
    return new Envelope(
        millis,
        new Principal(caller.asUtf8(), Envelope.roleOf(role)),
        procedure.asUtf8(),
        Bytes.wrap(packedId.toArray()),
        fingerprint);
  }

  /** Lets go of the bytes. */
  public void clear() {
    caller.setAbsent();
    procedure.setAbsent();
    packedId.setAbsent();
  }
}
