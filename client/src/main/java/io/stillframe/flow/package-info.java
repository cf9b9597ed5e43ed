/** Memory budgets, which bound all that is buffered. */
@NullMarked
package io.stillframe.flow;

import org.jspecify.annotations.NullMarked;
