/**
 * {@code range repair}: new ranges over the spans whose majority is lost for good.
 *
 * <ol>
 *   <li>The node that the operator asks has every other ban the lost nodes, and waits until those could no longer answer.
 *       If the metadata group is lost, it refounds that ({@code RepairDesk}).
 *   <li>The metadata leader finds the spans that no range can ever serve again ({@code Diagnosis}), and commits a row for
 *       each set of new ranges ({@code RepairPlanner}, {@code RepairLeader}).
 *   <li>The row's node builds them ({@code Builder}), and the usual copies give them their other replicas.
 * </ol>
 *
 * <ul>
 *   <li>A span has one builder, which its row names before any work begins. Nothing more is planned while a row is
 *       unfinished, and a row is given up only once its builder is banned.
 *   <li>No new range overlaps a replica that an unfinished row builds on, since it would retire that replica.
 *   <li>Afterwards the cluster has every version that the collection has, and no other up to its newest time. So chains
 *       and standbys go on.
 * </ul>
 *
 * <p>Everything here runs on the jobs' loop. See {@code journal/range-repair.md}.
 */
@NullMarked
package io.stillframe.repair;

import org.jspecify.annotations.NullMarked;
