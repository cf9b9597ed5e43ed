/** Reads sealed history on a node, page by page, in the order sealed, admitted, snapshot. Only durable results are reported. */
@NullMarked
package io.stillframe.backup.export;

import org.jspecify.annotations.NullMarked;
