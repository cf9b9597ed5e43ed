/**
 * What replicas do for the layers above: clients' requests, exports, and the metadata group's commits.
 *
 * <h2>One order</h2>
 *
 * Every read and write takes effect at one moment of cluster time, between its arrival and its answer.
 *
 * <ol>
 *   <li>A write waits until followers have told the time. It is marked, then stamped at the clock's upper bound, and answered
 *       once the lower bound has passed its stamp.
 *   <li>A read of the newest state has followers confirm the lease and tell the time, then notes its keys' marks, and waits until
 *       those are applied. So it has every write that is stamped up to its arrival. It is answered once its versions have passed too.
 *   <li>"Now" is at or above the newest stamp that a leaseholder has logged, and is shown once it has passed for good. A
 *       read as of a timestamp waits for a seal.
 *   <li>Only {@link io.stillframe.range.replica.WriteMarks} knows of writes in flight. Exports never wait for it, and
 *       reserve nothing in it.
 * </ol>
 *
 * <h2>Where a rule belongs</h2>
 *
 * <table>
 *   <caption>The steps of a request</caption>
 *   <tr><th>A rule about</th><th>Belongs in</th></tr>
 *   <tr><td>Which path a kind of request takes</td><td>{@code Requests}</td></tr>
 *   <tr><td>What can come of a request on its way</td><td>{@code ReadOutcome}, {@code WriteOutcome}</td></tr>
 *   <tr><td>Waiting for a leader, and redirects</td><td>{@code WaitingRoom}</td></tr>
 *   <tr><td>What a read waits for</td><td>{@code EarlierWrites}, {@code Confirmations}, {@code ReadLines}, {@code ReadPath}</td></tr>
 *   <tr><td>What a read shows, and for how long that holds</td><td>{@code Reads}, {@code SnapshotGet}, {@code Read}</td></tr>
 *   <tr><td>When a get shows that a key has expired</td><td>{@code Expiry}</td></tr>
 *   <tr><td>What is refused while an outage is on probation</td><td>{@code LagScreen}</td></tr>
 *   <tr><td>What a closed cluster or a standby refuses</td><td>{@code Door}</td></tr>
 *   <tr><td>Keys that an online restore has yet to load</td><td>{@code UnloadedKeys}</td></tr>
 *   <tr><td>Conditions that only the leader can evaluate</td><td>{@code Watches}</td></tr>
 *   <tr><td>When a write may be logged, or answered</td><td>{@code WritePath}, {@code StampLines}</td></tr>
 *   <tr><td>What a write does</td><td>{@code range.state}</td></tr>
 *   <tr><td>When any answer may be revealed</td><td>{@code CommitWait}</td></tr>
 *   <tr><td>When the time may be revealed</td><td>{@code Present}</td></tr>
 * </table>
 */
@NullMarked
package io.stillframe.range.serve;

import org.jspecify.annotations.NullMarked;
