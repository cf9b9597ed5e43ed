/** What replicas do for the layers above: clients' requests, exports, and the metadata group's commits. */
@NullMarked
package io.stillframe.range.serve;

import org.jspecify.annotations.NullMarked;
