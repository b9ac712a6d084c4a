// Package retime gives a saved event another time, and keeps the event's fingerprint.
//
// # Invariants
//
//  1. An event's FirstTime never changes, so no checksum does. The one exception is LiftAnew, which is only for an
//     event that no checksum covers yet.
//  2. Move changes the time at which an event is billed. Lifting a Liftable event changes only the time at which it lands.
package retime
