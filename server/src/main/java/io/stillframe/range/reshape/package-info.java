/** How replicas come and go, and how ranges change their bounds, members and leaders. */
@NullMarked
package io.stillframe.range.reshape;

import org.jspecify.annotations.NullMarked;
