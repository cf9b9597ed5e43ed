/**
 * The replicas on one node: replication, leases, splits, merges and copies. Mechanism only, no policy.
 *
 * <p>This package has what the layers above see, starting with {@link io.stillframe.range.Ranges}. Each of the packages
 * that implement it uses only later ones: {@code host}, {@code serve}, {@code copy}, {@code reshape}, {@code apply},
 * {@code replica}, {@code peer}, and then {@code state}, {@code clock} and {@code olddisk}.
 */
@NullMarked
package io.stillframe.range;

import org.jspecify.annotations.NullMarked;
