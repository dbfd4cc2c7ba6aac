//! Node keys, computed from a row index.
//!
//! Every key sorts like its index, so a model that holds only indexes knows the order of a page.
//! Like real keys, neighbours share long prefixes.

/// The form of a node table's keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyShape {
    /// Package and descriptor path, about 90 bytes, with spaces, backticks, `#` and `/`.
    Symbol,
    /// A symbol key and a name.
    Parameter,
    /// Repository and file path.
    Path,
    /// Repository and 40 hexadecimal digits.
    Hash,
    /// 26 characters that start with a timestamp.
    Identifier,
    Name,
    Integer,
}

const WORDS: [&str; 64] = [
    "account", "adapter", "address", "archive", "backend", "balance", "buffer", "builder", "cache",
    "channel", "client", "column", "compile", "config", "context", "cursor", "decode", "default",
    "dispatch", "element", "encode", "engine", "event", "factory", "field", "filter", "format",
    "handler", "header", "index", "invoice", "iterator", "layout", "loader", "manager", "message",
    "metric", "model", "option", "parser", "payload", "policy", "provider", "query", "record",
    "registry", "render", "request", "resolve", "router", "schema", "session", "signal", "socket",
    "storage", "stream", "template", "token", "update", "validate", "value", "view", "widget",
    "worker",
];

/// The finalizer of SplitMix64: a bijection that spreads consecutive inputs.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Appends `digit_count` hexadecimal digits, the least significant ones of `value`.
fn push_digits(output: &mut String, value: u64, digit_count: u32) {
    for position in (0..digit_count).rev() {
        output.push(char::from(b"0123456789abcdef"[(value >> (4 * position)) as usize & 15]));
    }
}

/// Appends `word_count` pseudorandom words that depend on `seed` only.
fn push_words(output: &mut String, seed: u64, word_count: u32) {
    push_coded_words(output, mix_bits(seed), word_count);
}

/// Appends one word for each of the lowest `word_count` groups of 6 `bits`.
pub(super) fn push_coded_words(output: &mut String, bits: u64, word_count: u32) {
    for position in 0..word_count {
        if position > 0 {
            output.push('_');
        }
        output.push_str(WORDS[(bits >> (6 * position)) as usize & 63]);
    }
}

/// Appends one path component: the digits that order it among its siblings, then its name.
fn push_component(output: &mut String, prefix: &str, path: u64, digit_count: u32, word_count: u32) {
    output.push_str(prefix);
    push_digits(output, path, digit_count);
    push_words(output, path ^ (u64::from(digit_count + word_count) << 56), word_count);
}

pub(crate) const SYMBOLS_PER_PACKAGE: u32 = 1 << 12;

fn push_package(output: &mut String, symbol_index: u64) {
    let package_index = symbol_index / u64::from(SYMBOLS_PER_PACKAGE);
    push_component(output, "scip-python python p", package_index, 5, 1);
}

/// Returns the prefix of the keys of all symbols in the package of `symbol_index`.
pub(crate) fn build_package_prefix(symbol_index: u32) -> String {
    let mut prefix = String::new();
    push_package(&mut prefix, symbol_index.into());
    prefix
}

impl KeyShape {
    /// Appends the key of row `index`, which must be below 2^32.
    pub(crate) fn push_key(self, output: &mut String, index: u64) {
        match self {
            Self::Symbol => {
                push_package(output, index);
                push_component(output, " `m", index >> 8, 1, 3);
                push_component(output, "`/C", index >> 4, 1, 2);
                push_component(output, "#f", index, 1, 1 + u32::from(mix_bits(index) >> 62 == 0));
                output.push_str("().");
            }
            Self::Parameter => {
                Self::Symbol.push_key(output, index >> 1);
                push_component(output, "(p", index & 1, 1, 0);
                push_words(output, index, 1);
                output.push(')');
            }
            Self::Path => {
                push_component(output, "git.example/r", index >> 8, 6, 2);
                push_component(output, "/src/d", index >> 4, 1, 1);
                push_component(output, "/f", index, 1, 2);
                output.push_str(".py");
            }
            Self::Hash => {
                push_component(output, "git.example/r", index >> 8, 6, 2);
                output.push('@');
                push_digits(output, index, 2);
                for (part, digit_count) in [(1, 16), (2, 16), (3, 6)] {
                    push_digits(output, mix_bits(index ^ (part << 60)), digit_count);
                }
            }
            Self::Identifier => {
                push_digits(output, index, 10);
                push_digits(output, mix_bits(index), 16);
            }
            Self::Name => push_component(output, "n", index, 8, 2),
            Self::Integer => output.push_str(itoa::Buffer::new().format(index)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(shape: KeyShape, index: u64) -> String {
        let mut key = String::new();
        shape.push_key(&mut key, index);
        key
    }

    #[test]
    fn text_keys_sort_like_their_indexes() {
        use KeyShape::*;
        for shape in [Symbol, Parameter, Path, Hash, Identifier, Name] {
            for index in (0..5000).chain((0..5000).map(|seed| mix_bits(seed) >> 33)) {
                assert!(build_key(shape, index) < build_key(shape, index + 1), "index {index}");
            }
        }
    }

    #[test]
    fn symbol_keys_have_realistic_length_and_prefix_sharing() {
        let keys: Vec<String> =
            (0..20_000).map(|index| build_key(KeyShape::Symbol, index)).collect();
        let mean_length = keys.iter().map(String::len).sum::<usize>() / keys.len();
        let count_suffix_bytes = |pair: &[String]| {
            pair[1].len() - pair[0].bytes().zip(pair[1].bytes()).take_while(|(a, b)| a == b).count()
        };
        let mean_suffix = keys.windows(2).map(count_suffix_bytes).sum::<usize>() / keys.len();
        assert!((83..=94).contains(&mean_length), "mean length {mean_length}");
        assert!((10..=14).contains(&mean_suffix), "mean suffix {mean_suffix}");
    }
}
