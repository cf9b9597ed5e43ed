/**
 * Which backups a collection has, and what is known against each. Only the {@code Inventory} changes that list. Whoever chooses
 * among backups reads a {@link io.stillframe.archive.inventory.View}, and names a {@code Purpose}.
 */
@NullMarked
package io.stillframe.archive.inventory;

import org.jspecify.annotations.NullMarked;
