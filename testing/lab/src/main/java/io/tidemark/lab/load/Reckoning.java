package io.tidemark.lab.load;

import io.tidemark.api.TxId;
import io.tidemark.lab.load.check.Balances;
import java.util.List;

/**
 * The books as a full scan of one version found them.
 *
 * @param balances those of the load's own accounts and banks
 * @param faults what the application's own check found wrong with all of it: money not conserved,
 *     an account overdrawn, a position or a held amount that does not add up
 */
public record Reckoning(TxId version, Balances balances, List<String> faults) {}
