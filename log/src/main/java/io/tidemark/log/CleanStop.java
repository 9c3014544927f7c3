package io.tidemark.log;

import io.tidemark.api.TxId;
import java.util.List;

/**
 * Says that a boot has ended for good, with all that it promised on this disk. The disk is so the
 * member's newest, unless the member has been started since. The keepers can tell.
 *
 * @param last the end of the log at the stop
 * @param keepers the other voters that were running, which made a bare majority with this one
 */
public record CleanStop(long boot, TxId last, List<NodeId> keepers) {}
