"""Writes two small SCIP indexes with the symbols that the tutorial looks up in Django's."""

PACKAGE = "scip-python python django 5.2 "
HTML = "`django.utils.html`/"
FILTERS = "`django.template.defaultfilters`/"


def encode_varint(number):
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + encode_varint(number >> 7)
    )


def encode_field(number, value):
    """Encodes a Protocol Buffers field: an integer, text, a message or packed integers."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    if isinstance(value, list):
        value = b"".join(map(encode_varint, value))
    content = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def encode_occurrence(symbol, line, end_line=None):
    """Encodes a reference, or with `end_line` a definition."""
    fields = encode_field(1, [line, 0, 8]) + encode_field(2, PACKAGE + symbol)
    if end_line is not None:
        fields += encode_field(3, 1) + encode_field(7, [line, 0, end_line, 99])
    return encode_field(2, fields)


def encode_index(is_upgraded):
    base_class = encode_field(1, PACKAGE + "html/HTMLParser#") + encode_field(3, 1)
    html = [
        encode_field(1, "django/utils/html.py"),
        encode_field(
            3, encode_field(1, PACKAGE + HTML + "MLStripper#") + encode_field(4, base_class)
        ),
        encode_occurrence(HTML + "MLStripper#", 180, 200),
        encode_occurrence(HTML + "MLStripper#get_data().", 190, 191),
        encode_occurrence(HTML + "strip_tags().", 212, 230),
        encode_occurrence(HTML + "MLStripper#", 213),
    ]
    if is_upgraded:
        html += [
            encode_occurrence(HTML + "long_open_tag_without_closing_re.", 40, 40),
            encode_occurrence(HTML + "MLStripper#get_data().", 215),
            encode_occurrence(HTML + "long_open_tag_without_closing_re.", 216),
        ]
    filters = [
        encode_field(1, "django/template/defaultfilters.py"),
        encode_occurrence(FILTERS + "__init__:", 0, 0),
        encode_occurrence(HTML + "strip_tags().", 2),
        encode_occurrence(FILTERS + "striptags().", 10, 12),
        encode_occurrence(HTML + "strip_tags().", 11),
    ]
    metadata = encode_field(1, encode_field(3, "file:///django"))
    return metadata + b"".join(encode_field(2, b"".join(fields)) for fields in (html, filters))


def write_indexes(output_directory):
    (output_directory / "django-5.2.scip").write_bytes(encode_index(is_upgraded=False))
    (output_directory / "django-5.2.1.scip").write_bytes(encode_index(is_upgraded=True))
