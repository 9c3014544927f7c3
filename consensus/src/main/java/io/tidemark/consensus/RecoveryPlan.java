package io.tidemark.consensus;

import java.util.List;

/**
 * What a recovery comes to on one member.
 *
 * @param peers the other members that its roll call goes on with
 * @param mayLoseCommits whether those given up and those with lost disks make a majority
 */
public record RecoveryPlan(List<String> peers, List<String> givenUp, boolean mayLoseCommits) {}
