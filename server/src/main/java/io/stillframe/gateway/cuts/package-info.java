/**
 * Finds out whether a new Redis connection may be going on with a transaction that a broken one began. Some libraries do
 * that silently, and greet exactly as a new program does, so all that is known of a connection is its <i>sender</i>: its
 * library and its certificate.
 *
 * <ul>
 *   <li>Each node knows its own connections' transactions ({@code Trails}).
 *   <li>Before it answers a WATCH or MULTI, a majority of the {@code Keepers} have saved a {@code Note} that this node has such
 *       transactions of that sender. One note serves until there have been none for a second.
 *   <li>A new connection's node asks a majority of the keepers for the notes, and then the nodes that wrote them. One that does
 *       not answer, or has restarted, may have cut anything.
 *   <li>No input shows that a client has had a reply, since it may pipeline. So an ended transaction stays in the note for a minute,
 *       and its {@code Prints} in the node's memory. A new connection's first write or EXEC is looked up there ({@code Repeats}).
 *   <li>Notes do not leave their cluster, but for a switchover ({@code FormerSource}).
 *   <li>Whatever does not fit its budget is suspected all the more.
 * </ul>
 *
 * {@code Trails} has a lock, and all else belongs to the node's control loop. See {@code journal/cut-transactions.md}.
 */
@NullMarked
package io.stillframe.gateway.cuts;

import org.jspecify.annotations.NullMarked;
