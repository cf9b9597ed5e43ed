/** Connections that carry frames. Nothing here knows what a frame means. */
@NullMarked
package io.stillframe.net;

import org.jspecify.annotations.NullMarked;
