/**
 * Whose history a timestamp belongs to. A restore from another cluster and a repair each fork history, and {@link
 * io.stillframe.history.Branches} lists the results. That list reaches every node with the settings, and goes into every manifest.
 *
 * <ul>
 *   <li>Every timestamp that a branch stamps or shows ends in its {@linkplain io.stillframe.history.Tags tag}.
 *   <li>No branch has the tag of a branch of another cluster that it knows, and a repair's has a new one.
 *   <li>The nodes learn of a fork before its keys open.
 * </ul>
 *
 * A {@link io.stillframe.history.Break} is a period in which a span's history is not whole. The metadata leader's ledger has them all, and
 * each range's fences keep its own.
 *
 * <p>Everything here is immutable. See {@code journal/ledger-of-history.md}.
 */
@NullMarked
package io.stillframe.history;

import org.jspecify.annotations.NullMarked;
