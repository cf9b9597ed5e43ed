/**
 * Transactions across ranges: two-phase commit, in which the range of the <i>anchor</i> key decides last.
 *
 * <ol>
 *   <li>The anchor's leader starts a try. Every other range logs a prepare, votes, and holds its keys.
 *   <li>The anchor's range logs the rest of the write, above every vote. That entry is the decision, its stamp is the
 *       transaction's timestamp, and its receipt answers retries.
 *   <li>Every other range logs the outcome, above that timestamp, and writes its versions at it.
 *   <li>The anchor's range forgets the decision.
 * </ol>
 *
 * <ul>
 *   <li>A try is decided only by the replica, term and generation that it began with. So a leaseholder that has neither the
 *       try nor its decision knows that it will never commit.
 *   <li>A range acts on an outcome only through its log, so a late "aborted" cannot pass the commit that it follows.
 *   <li>A try waits long for a key only if it holds no later one. Nor does it keep its keys for long while it waits
 *       for its client's earlier writes. So every deadlock has a wait that soon ends.
 *   <li>Nothing here waits for an export, or knows of one.
 * </ul>
 *
 * <p>The coordinator has a loop of its own. {@code Participant}, {@code Inquiries} and {@code Recovery} say where they run. See
 * {@code journal/transactions.md}.
 */
@NullMarked
package io.stillframe.range.txn;

import org.jspecify.annotations.NullMarked;
