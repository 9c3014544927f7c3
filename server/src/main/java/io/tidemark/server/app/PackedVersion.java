package io.tidemark.server.app;

import io.tidemark.api.Bytes;
import io.tidemark.store.app.StoredJars;
import io.tidemark.store.app.StoredVersion;
import java.util.List;

/** A version that is ready to be written to {@link StoredJars}: first each piece, then itself. */
public record PackedVersion(StoredVersion version, List<Bytes> pieces) {}
