/**
 * Who may do what on a node, and the audit log. Any thread may use all of it.
 *
 * <ul>
 *   <li>Each connection has a {@code Pass}, and nothing that arrives on the native or the Redis port is served without it.
 *   <li>A pass looks its user's rights up at each request, and again before a read is answered.
 *   <li>Those rights hold until the node's {@code Warrant} ends, in cluster time. The node's own clock may have missed a pause. So
 *       a read is checked once other nodes have answered it, a write against its stamp, and a command by asking anew.
 *   <li>A user who may not read all keys is <em>confined</em>. It gets only the requests and calls that {@code Rights}
 *       names, and their answers only through {@code KeyRedactor}. So a new kind is refused until it is added to both.
 *   <li>Every call that needs the admin role is logged, unless {@code AuditEvent} lists it as routine.
 * </ul>
 *
 * See {@code journal/named-users.md}.
 */
@NullMarked
package io.stillframe.access;

import org.jspecify.annotations.NullMarked;
