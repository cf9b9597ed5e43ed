/**
 * What a range's log entries do. Every replica gets the same result, and only the store's writer applies them.
 *
 * <ul>
 *   <li>No result depends on the node: not on its clock, its cache, or how far its GC has come.
 *   <li>An entry that was valid when it was proposed may not be after a split or a freeze. It then has no effect.
 *   <li>A range's applied position and receipts go in the same batch as its keys.
 *   <li>Replicas agree on which writes were applied. They need not agree on which replies they keep.
 * </ul>
 *
 * <p>Entries, receipts and states have codecs of their own, which share nothing with the wire's but numbers and byte
 * strings. The positional ones are those of 0.6.0, and are frozen. What is new gets a field or a kind in the tagged ones, and
 * a line in {@code StoredBytesTest}. A field that changes what an entry does must not be skippable, and no leader may write
 * it before its {@code Feature} is on.
 *
 * <p>Only a leader asks which features are on. A range's state turns tagged, and starts its running hash, with its first tagged
 * entry. So no result depends on when a node has heard of an upgrade.
 */
@NullMarked
package io.stillframe.range.state;

import org.jspecify.annotations.NullMarked;
