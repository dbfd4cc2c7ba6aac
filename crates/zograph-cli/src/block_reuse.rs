//! A global allocator that reuses the small blocks that a thread has just freed. See
//! `journal/commit-cpu.md`.
//!
//! mimalloc returns a freed block only after all other free blocks of its page, by which time it has
//! left the CPU's cache. Most blocks of a request live for microseconds.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};

use mimalloc::MiMalloc;

/// The difference between the sizes of consecutive classes, and the alignment of their blocks.
const CLASS_STEP_BYTES: usize = 16;
const CLASS_COUNT: usize = 64;
/// A thread keeps at most this much of each class, so 512 KiB in total.
const MAX_LIST_BYTES: usize = 8 << 10;

/// mimalloc behind a free list for each thread and size class.
pub(crate) struct ReusingAllocator;

/// A stack of free blocks, each of which starts with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    byte_count: Cell<usize>,
}

struct FreeLists([FreeList; CLASS_COUNT]);

thread_local! {
    static FREE_LISTS: FreeLists = const {
        FreeLists([const { FreeList { head: Cell::new(ptr::null_mut()), byte_count: Cell::new(0) } }; CLASS_COUNT])
    };
}

/// Returns the class of `layout`, whose size is not 0, unless it is too large or too aligned.
#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / CLASS_STEP_BYTES;
    (class < CLASS_COUNT && layout.align() <= CLASS_STEP_BYTES).then_some(class)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked((class + 1) * CLASS_STEP_BYTES, CLASS_STEP_BYTES) }
}

impl FreeLists {
    #[inline]
    fn pop_block(&self, class: usize) -> Option<NonNull<u8>> {
        let FreeList { head, byte_count } = &self.0[class];
        let block = NonNull::new(head.get())?;
        // SAFETY: `push_block` has stored an address there, and the list owns the block.
        head.set(unsafe { block.cast::<*mut u8>().read() });
        byte_count.set(byte_count.get() - get_class_layout(class).size());
        Some(block)
    }

    /// Returns false if the list is full.
    ///
    /// # Safety
    ///
    /// The caller must own `block`, which must have the layout of `class`.
    #[inline]
    unsafe fn push_block(&self, class: usize, block: *mut u8) -> bool {
        let FreeList { head, byte_count } = &self.0[class];
        let total_bytes = byte_count.get() + get_class_layout(class).size();
        if total_bytes > MAX_LIST_BYTES {
            return false;
        }
        // SAFETY: every class has the size and the alignment of an address.
        unsafe { block.cast::<*mut u8>().write(head.replace(block)) };
        byte_count.set(total_bytes);
        true
    }
}

impl Drop for FreeLists {
    fn drop(&mut self) {
        for class in 0..CLASS_COUNT {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: mimalloc has allocated the block with this layout.
                unsafe { MiMalloc.dealloc(block.as_ptr(), get_class_layout(class)) };
            }
        }
    }
}

// SAFETY: a block of a class is always obtained from mimalloc, and returned to it, with the layout of
// that class, which covers each layout of the class. All other blocks only pass through.
unsafe impl GlobalAlloc for ReusingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = find_class(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        match FREE_LISTS.try_with(|lists| lists.pop_block(class)) {
            Ok(Some(block)) => block.as_ptr(),
            _ => unsafe { MiMalloc.alloc(get_class_layout(class)) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(find_class(layout).map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = find_class(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if FREE_LISTS.try_with(|lists| unsafe { lists.push_block(class, block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (find_class(layout), find_class(new_layout)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (class, new_class) if class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    /// This executable's allocator is `ReusingAllocator`.
    #[test]
    fn buffers_keep_their_content_across_classes_and_threads() {
        let mut buffers = vec![Vec::<u8>::new(); 256];
        for seed in 0..8 {
            let resize_buffers = move || {
                let mut random = SmallRng::seed_from_u64(seed);
                for _ in 0..10_000 {
                    let (byte, length) = (random.random::<u8>(), random.random_range(0..1200));
                    let buffer = &mut buffers[usize::from(byte)];
                    assert!(buffer.iter().all(|it| *it == byte));
                    if random.random() {
                        *buffer = vec![0; length];
                        buffer.iter_mut().for_each(|it| *it ^= byte);
                    } else {
                        buffer.resize(length, byte);
                        buffer.shrink_to_fit();
                    }
                }
                buffers
            };
            buffers = std::thread::spawn(resize_buffers).join().unwrap();
        }
    }
}
