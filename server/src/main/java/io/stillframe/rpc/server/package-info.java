/** A node's end of the native protocol: serving requests and calls, and the links to its peers. */
@NullMarked
package io.stillframe.rpc.server;

import org.jspecify.annotations.NullMarked;
