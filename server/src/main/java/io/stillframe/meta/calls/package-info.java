/** What nodes ask each other about metadata, and how such a call finds its handler. */
@NullMarked
package io.stillframe.meta.calls;

import org.jspecify.annotations.NullMarked;
